# S20: deleted ciphertext stayed in logs beyond its bound

**Found by** the storage tester (a model), by reading. A reader of the records added the other cases.

**Symptom.** None was observed on a running node, which would take days. A unit test with a shorter limit covers the first cause.

**Cause.** A log counted the 24 hours for which it reuses a segment from the start of the process, so a quiet node that restarts daily never replaced one. A mirror purged its journal only after 8 MiB.

**Fix.** The time counts from the creation of the oldest segment file. A mirror saves its catalog, and so purges its journal, once a segment has expired.

**Cost.** A start can begin a new segment.

**Still open.** A quarantined keyspace, a full disk, the log file to which a mirror still appends, and a profile's log keep deleted data as the documents state. I did not try those.

**Test.** `age_of_a_segment_includes_the_time_before_the_last_start` in `log/mod.rs`. No test covers the mirror's call of it.
