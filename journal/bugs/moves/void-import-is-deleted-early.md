# A destination deleted a void import before it knew that the source had a copy

**Found by** the tester (a model) of the [first fix](../directory-repair/repair-discards-only-import.md), by reading. Five runs on real relays did not show it; the simulator does.

**Symptom.** A restore loses a committed move whose destination had not learned the result. If the destination read the register before it had loaded the list of relays, it deleted the only copy.

**Cause.** It kept the import only if it knew that the source was decommissioned. Not knowing that proves nothing.

**Fix.** The condition is reversed: an import that a repair has voided stays until the source answers a new `Pull`, which only a relay that has the account does.
It becomes an archive if the source is decommissioned or reports damage, or if a deferred recovery starts.

Archiving every such import was rejected: its ciphertext would stay for ever, also after the repeated move. Waiting for a fresh list of relays would have missed a [skipped source](../directory-repair/skipped-source-loses-move.md).

**Cost.** After a repair, such a move stays `arriving` while its source is silent, also in a drain or takeover. A recovery with `--key-file` must then choose another relay.

**Tests.** The `void_import` tests of `moves` in the simulator, and its repair condition `KeepVoidImports`.
The fix hid the mutant of `KeepServedRoutes`, whose scenario needs a destination that has discarded its copy. That scenario now forces the discard, as in an earlier release.
