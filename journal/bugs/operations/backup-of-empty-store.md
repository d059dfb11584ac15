# O1: `admin backup` succeeded for an empty store

**Found by** the operator tester (a model).

**Symptom.** While an erased relay waited for its mirror, `backup` wrote 1,347 bytes and exited with 0. `relay restore` accepted the `DIR.partial` of an
interrupted backup, and that directory made each later backup to `DIR` fail.

**Cause.** The route did not check readiness, and `restore` checked only that a manifest exists.

**Fix.** A backup needs a replica that has caught up, as on the directory. A store with neither a checkpoint nor a log is an interrupted backup: `restore` refuses it, and the
next backup reuses it under its lock. Any other `DIR.partial` is still left alone.

**Cost.** No backup can be taken while a start waits, even from an intact disk. The files of the stopped node can be copied instead.

**Tests.** `mirrors::restore::backup_is_refused_until_the_store_is_restored` and `mirrors::commands::interrupted_backup_is_not_restored_and_does_not_block_the_next`.
