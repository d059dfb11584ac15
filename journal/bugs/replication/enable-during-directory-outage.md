# `replication enable` during a directory outage stopped the relay

**Found by** the second operator tester (a model).

**Symptom.** The command succeeded, and the relay, whose lease had hours left, then answered 503.

**Cause.** A mirrored relay ends its lease when it becomes a group, because no seal can stop a group. Nothing checked that it could get another.

**Fix.** The command first makes a linearizable read at the directory. It also refuses a `peers` list without another voter, because such a group would [never serve](enable-deletes-mirror.md).

**Cost.** A mirrored relay cannot become a group of one. An outage that starts during the conversion still delays it.

**Test.** `mirrors::commands::replication_is_not_enabled_without_another_voter_or_the_directory`.
