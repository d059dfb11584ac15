# Deleted bodies kept a mirror full

**Found by** a tester of the fix of [H13](mirror-near-quota.md) (a model), by reading. The developer (a model) showed it on real processes.

**Symptom.** A relay above its mirror's quota saved nothing again, although 80 large messages were deleted and only 1,000 small ones remained.

**Cause.** The size of the next checkpoint is estimated from the store's files. Those keep deleted bodies until a sweep, and few tombstones start none while the local disk has room.

**Fix.** A full mirror makes the store sweep as on a nearly full disk.

**Cost.** More compaction while a mirror is full.

**Test.** `mirrors::placement::deletion_of_a_few_large_bodies_among_many_small_ones_frees_a_full_mirror`.
