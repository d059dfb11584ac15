# H11: a restore did not fit a disk of the size that the relay had

**Found by** the storage tester (a model). A reader of the issues added the old backup and the read-only mirror.

**Symptom.** A store of under 600 MiB filled an empty volume of 730 MiB during its restore, and waited for ever.

**Cause.** A copy can be 2.25 times the store, and a restore writes its deleted bodies too. The replay of a log outran the sweeps, and a replacement had none.

**Fix.** Both wait for a sweep once two thirds of the free space are used, and then each time that it has halved. A fixed reserve would sweep a large store after every run, once it is below that.
A mirror already served reads on a full disk, and now treats a read-only volume in the same way. The reproduction `mirror-read-only` tests that with a bind mount.

**Cost.** A restore that nearly fills its volume is slower.

**Still open.** A replacement needs room beside the old store. Its error now names the remedy, but the relay does not delete the old store itself, because the mirror's copy is not
authenticated until it has been read.

**Test.** `reached_threshold_frees_deleted_bodies_before_the_call_returns` in `free_space.rs`. Only the reproduction `storage-restore-exceeds-volume` fills a real volume.
