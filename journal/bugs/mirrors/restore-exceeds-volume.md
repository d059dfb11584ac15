# H11: a restore did not fit a disk of the size that the relay had

**Found by** the storage tester (a model). A reader of the issues added the old backup and the read-only mirror.

**Symptom.** A store of under 600 MiB filled an empty volume of 730 MiB during its restore, and waited for ever.

**Cause.** A copy can be 2.25 times the store, and a restore writes its deleted bodies too. The replay of a log outran the sweeps, and a replacement had none.

**Fix.** Both wait for a sweep once two thirds of the free space are used, and then each time that it has halved. A fixed reserve would sweep a large store after every run, once it is below that.
A mirror already served reads on a full disk, and now treats a read-only volume in the same way. The reproduction `mirror-read-only` tests that with a bind mount.

**Cost.** A restore that nearly fills its volume is slower.

**An old store on the volume.** A replacement needed room beside it. If that fails for lack of space and the store lacks the last receipt, so that it can never serve, the relay now authenticates the whole
copy, replaces the store with an empty one, and restores again. That costs two more downloads. For the rules of a start it is the erasure of the disk that was already faulty, which the mirror model covers.
`mirror-restore-space` accepted an error that named the remedy, and now requires the restore.

**Still open.** A damaged store stays until its restore has succeeded. It may hold confirmed commits that a faulty mirror lacks, and that shows only once the restored store is checked against the receipt.
`mirror-damaged-store-blocks-restore` is expected to fail.

**Test.** `reached_threshold_frees_deleted_bodies_before_the_call_returns` in `free_space.rs`. Only the reproduction `mirror-restore-exceeds-volume` fills a real volume.

Status: not reached
