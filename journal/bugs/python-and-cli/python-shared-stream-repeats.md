# Tasks that shared a `stream_timeline` iterator each got every entry

**Found by.** The clients tester (a model).

**Symptom.** Three workers on one iterator got each message three times.

**Cause.** Concurrent calls read after the same cursor, and each appended its batch.

**Fix.** A call appends its batch only if the cursor has not moved meanwhile.

**Cost.** Concurrent calls may read a batch that they discard.

**Test.** The script `python-shared-stream-repeats`.
