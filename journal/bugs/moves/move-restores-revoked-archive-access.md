# A move gave a revoked device its access to an archive back

**Found by** a tester (a model) of [an earlier fix](revoked-device-reads-archive.md).

**Symptom.** After a recovery at the same home, a revocation and a move, the revoked device read the archive.

**Cause.** The move deleted the only device list with the revocation.

**Fix.** A move copies the revocations into the last archive.

**Cost.** None is known.

**Test.** `move-restores-revoked-archive-access`.
