# S20: deleted plaintext stayed in a profile's log

**Found by** a reader of the project's records (a model).

**Cause.** After a burst of 64 deletions, a task emptied the write-ahead log 2 s later. If the process exited first, the plaintext stayed until the profile was next opened.
A process that was killed between one of the first 64 deletions and its truncation left no record that one was due.

**Fix.** The rate limit is gone: each deletion records that a truncation is due, and empties the log before it returns. When the outbox erases a deleted message, it
tries that before it reports the save. It cannot wait for another connection's read, which would stop sending, so a task repeats the attempt.

Truncating in `close` was rejected, because a killed process does not call it.

**Cost.** A Python bot that enqueues a reply and deletes each entry handled 95, 116 and 119 entries a second, against 181, 201 and 225 before, in development builds on a shared machine.
The example bots delete once for each batch.

**Test.** `every_deletion_empties_the_log_before_it_returns` and `erasure_is_not_deferred_without_a_reader` fail without the fix.
