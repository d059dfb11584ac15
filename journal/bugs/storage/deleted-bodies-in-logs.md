# S20: deleted ciphertext stayed in logs beyond its bound

**Found by** the storage tester (a model), by reading. A reader of the records added the other cases.

**Symptom.** None was observed on a running node, which would take days. A unit test with a shorter limit covers the first cause.

**Cause.** A log counted the 24 hours for which it reuses a segment from the start of the process, so a quiet node that restarts daily never replaced one. A mirror purged its journal only after 8 MiB.

**Fix.** The time counts from the creation of the oldest segment file. A mirror saves its catalog, and so purges its journal, once a segment has expired.

**Cost.** A start can begin a new segment.

**A mirror's last log file** was never trimmed, so a quiet relay's deleted bodies stayed there for ever. If a short log still has expired records after its trim, the relay now starts a new segment and
sends its parts there, after which the old one is dropped. That costs a quiet relay one more upload of its store every six days. Trimming the last file instead would have needed a new format, and an upgraded mirror.
`short_log_is_expired_once_…` in `refresh.rs` tests the decision. In one run each on real processes, with the relay's clock advanced by four days, the first log file stayed before the fix and was gone after it.

**Still open.** A [quarantined keyspace](quarantine-keeps-deleted-bodies.md) and a [full disk](full-disk-keeps-deleted-bodies.md) keep deleted data.

**Test.** `age_of_a_segment_includes_the_time_before_the_last_start` in `log/mod.rs`. No test covers the mirror's call of it.
