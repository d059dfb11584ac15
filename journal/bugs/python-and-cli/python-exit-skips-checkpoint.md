# A Python program's exit did not checkpoint its profile

**Found by** a tester (a model) of [an earlier fix](sqlite-backup-loses-outbox.md).

**Symptom.** After a normal exit, `profile.sqlite` alone did not hold the whole profile.

**Cause.** The reader was closed last, and its exclusive lock conflicted with the shared lock on the writer's descriptor.

**Fix.** The writer is closed last.

**Cost.** None is known.

**Test.** `python-exit-skips-checkpoint`.
