# A store that waited for its first mirror could not be backed up

**Found by** a tester (a model) of [an earlier fix](../mirrors/periods-with-one-copy.md).

**Symptom.** `admin backup` refused the only copy of a current store.

**Cause.** A relay has no term while it waits for its first copy, and the backup was refused during that wait.

**Fix.** Backups are allowed during the wait.

**Cost.** None is known.

**Test.** `operator-backup-of-only-copy-is-refused`.
