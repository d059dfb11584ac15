# A forked worker kept a killed process's profile locked

**Found by** a tester (a model) of [an earlier fix](sqlite-backup-loses-outbox.md).

**Symptom.** After a Python process was killed in a transaction, its profile stayed locked while a `multiprocessing` worker ran.

**Cause.** A forked child shares open file description locks.

**Fix.** A child closes the locked descriptors, and inherits no mapping of them.

**Cost.** Only descriptors below 65,536 are closed.

**Test.** `python-forked-worker-keeps-profile-locked`.
