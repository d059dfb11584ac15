# A2: a backup through Python's `sqlite3` lost later messages

**Found by.** The tester of public bug reports (a model).

**Symptom.** After a program had backed up its open profile, a kill lost everything that it had enqueued since.

**Cause.** The process had two copies of SQLite, and POSIX locks do not exclude their own process. Python's copy took itself for the last
user and deleted the write-ahead log, to which the client kept committing.

**Fix.** On 64-bit Linux, the package replaces `fcntl` in its private SQLite, so that every lock is an open file description lock. The
report suggested one such lock on the shared range. That keeps the log, but closing the other connection would still drop the write lock in
the middle of a transaction, and the backup's read marks would not hold off a checkpoint. The Rust library is unchanged: it shares its
SQLite with the application, whose databases in rollback mode need POSIX semantics. Windows locks belong to a handle already.

**Regression.** A forked child shared those locks, so a parent that was killed in a transaction left the profile locked. I first accepted that
as a cost, and the tester of the clients' fixes (a model) showed it with `python-forked-worker-keeps-profile-locked`. A child now closes the
locked descriptors below 65,536, and inherits no mapping, which would also keep the description alive.

**Cost.** `unsafe` replacements of three system calls.

**Test.** `test_sqlite3_backup_keeps_the_write_ahead_log` fails on 1b487a5. The script `python-sqlite-backup-loses-outbox` passes.

**Second regression.** Another tester (a model) showed that a normal exit no longer checkpointed the profile: `python-exit-skips-checkpoint`.
The reader was closed last, and its exclusive lock conflicted with the shared one on the writer's descriptor. The writer is now closed last.

**Other platforms.** On macOS and 32-bit Linux, an audit hook refuses `sqlite3.connect` and `open` for the database of an open client, and a client
refuses a database that the process has open. That costs a Python call for each audit event. `test_open_profile_is_refused_to_its_process_without_description_locks`
selects this path on 64-bit Linux, and fails without it. It has not run on either platform.

| Rejected | Why |
|---|---|
| Description locks there too | A variadic replacement needs C, and a mistake that no test here can show would corrupt every profile |
| A helper process that holds the shared lock | It keeps the log, but a transaction can still lose its write lock |

**Remains.** `ATTACH` and native code raise no audit event. `test_attach_is_refused_without_description_locks` is expected to fail.

Status: tried and not fixed
