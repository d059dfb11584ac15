# A repair made a destination delete the only copy of an account

**Found by** the core tester (a model), as a lead that a scripted run in the simulator confirmed.

**Symptom.** The destination crashes just after `CommitMove`. The source deletes its copy and is decommissioned, and the directory is restored to before the move. The destination then deleted its import.

**Cause.** A repair voids every release, and a void import is normally copied again. A decommissioned source neither reports the route nor has the data.

**Fix.** The destination keeps such an import as an archive. It cannot become active, because the move may also have been aborted, and the copy be outdated.

**What remains.** The [repair](skipped-relays.md) still misses the move, whose only witness is lost. The user must recover the account, and read the archive with `timeline --former-home`.
A [second fix](../moves/void-import-is-deleted-early.md) covers a destination that does not yet know that the source is decommissioned.

**Test.** `moves::void_import_from_a_decommissioned_home_becomes_an_archive` in the simulator.
