# H9: a full relay kept its deleted bodies

**Found by** the storage tester (a model).

**Symptom.** A relay at its disk limit saved nothing for 900 s after its users had deleted 95% of the bytes, because 6,000 short messages remained.

**Cause.** A sweep needed a fifth of the rows to be tombstones, and a body counts as deleted only once a merge has met its tombstone. A relay that refuses messages starts no ordinary merge.

**Fix.** Below 1.5 times the reserve at which a relay refuses messages, a keyspace with bodies is swept for any tombstone and any deleted body.

**Cost.** More compaction on a nearly full disk, within the existing pause between sweeps. A file that is over 75% live still waits for the purge.

**Test.** `low_space_frees_a_few_large_bodies_among_many_small_rows` in `engine/sweep.rs`. Only the reproduction `storage-deleted-bodies-keep-disk-full` fills a real volume.
