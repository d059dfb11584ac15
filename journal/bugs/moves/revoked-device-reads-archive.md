# S14: a revoked device read the archive at the account's current home

**Found by** the guards tester (a model).

**Symptom.** After a recovery at the same relay and a revocation, the revoked device got a new token and read the archived timeline.

**Cause.** An archive was guarded only by its own, frozen device list, and the HTTP login falls back to that check.

**Fix.** The device must also be active in the newest list that the relay has: that of the hosted copy, or else of its last archive.
The tester of the fix (a model) showed that a move then deleted the only list with the revocation, so a move copies the revocations into the last archive.

**Cost.** A device that a recovery at the same relay has left out of the list cannot read the archive either.

**Limit.** A former home does not learn of a revocation at another relay, and keeps serving its archive to that device.

**Test.** `accounts::device_that_is_revoked_after_a_recovery_cannot_read_the_archive` in the simulator.
