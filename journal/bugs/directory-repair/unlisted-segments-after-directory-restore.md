# A relay that was restored together with the directory lost its newest messages

**Found by** the operator tester (a model).

**Symptom.** A federation's only relay shared a machine with the directory, and had restarted since the directory's backup. After both were restored, a delivered message was gone, and the standalone mirror deleted its only copy.

**Cause.** Only other relays return a register in a repair. Without any, the start trusted the backup's register. Its new segment then reached the epoch of the lost ones, which lets a mirror delete them.

**Fix.** Until a relay has reported since a repair, its start asks the standalone mirrors and directory nodes for their segments. If one continues both the register and the local log, the start appends the lost
segments with their original epochs, and begins again. The ordinary rules then seal, restore and authenticate them.

**Options.** Ordering the segments by their indexes needs no new request, but a mirror refuses epochs that it has sealed, and an old disk with a higher epoch would clear the register. Hence `ListEpochs`.

**Gaps in the first version**, both shown by its tester (a model). It asked no relay, assuming that those return the snapshot, which a skipped one does not. It also ignored a directory node that had not started yet.
An empty or old store now waits for both. An intact store still asks no relay, because an invented segment would block its start.

**Cost.** That start waits for mirrors that it may not need, until `declare-lost`.

Mirrors that the backup does not name are in [journal/bugs/directory-repair/unlisted-mirror-after-skip.md](unlisted-mirror-after-skip.md).

**Tests.** `directory::restored_state::relay_that_is_restored_with_the_directory_…`, and the unit test of `lost_segments.rs`. Scripts: `directory-restore-with-directory-discards-mirror` and the two `operator-…-loses-unlisted-segments`.
