# L6: a file-by-file copy of a running relay lost messages silently

**Found by** the storage tester (a model).

**Symptom.** A copy read the tables before a checkpoint, and the manifest and the log after it. The relay served it as `protected`, without ten of
eleven messages, and reused their positions.

**Cause.** Nothing tied the tables to the manifest. The replayed log overwrote the head row, which hid the gap from the mirror's rules.

**Fix.** Format 4 stores the lowest version of each table list in the manifest. It also stores a bound on the rows' sequence numbers, for the
opposite order: by reading, a replay over newer tables takes an insert and its deletion for cancelled, and leaves the row. Either mismatch is damage.
The highest sequence number cannot serve as the lower bound, because a compaction removes it with a tombstone.

**Cost.** A few bytes of the manifest. A node without a mirror refuses such a copy. A store of format 3 gets each bound with its next checkpoint of that keyspace.

**Test.** `recovery::tables_from_another_checkpoint_than_the_manifest_are_damage` in `vireo-storage`.
