# Unflushed commits stopped a relay that had free space

**Found by** the tester of the storage fixes (a model), as a regression of [a larger reserve](burst-fills-disk-permanently.md).

**Symptom.** A nearly empty relay with 210 MiB free refused all messages for 24 of every 30 s under 7 MB/s, and discarded a move that fit.

**Cause.** Its unflushed commits were added to the reserve. The refusals stopped the inflow, so only the 30 s timer started the checkpoint that would end them.

**Fix.** The reserve is the larger of the two. Unflushed commits exceed 128 MiB only while a checkpoint is running.

**Cost.** Less slack for the inflow between two checks of the disk.

**Test.** `storage-reserve-stalls-relay-with-free-space`.
