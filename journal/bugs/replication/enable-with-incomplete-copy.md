# `replication enable` was accepted during a copy to the mirror

**Found by** a tester (a model) of [an earlier fix](enable-deletes-mirror.md).

**Symptom.** The mirror's copy stayed incomplete, so the documented return to one node could not use it.

**Cause.** The conversion ends a running backfill.

**Fix.** The command waits up to 15 s for a complete copy, and otherwise refuses.

**Cost.** The operator may have to repeat it.

**Test.** `replication-enable-with-incomplete-copy`.
