# `decommission` missed the archives of a killed relay's last 30 s

**Found by** the author (a model) of the [check for archives](decommission-discards-archive.md), by reading.

**Symptom.** After a kill, the command succeeded although a recovered account had an unread message. A group writes no checkpoint when it stops, so it needed no kill.

**Cause.** The check read only the last checkpoint.

**Fix.** It applies the commit log or the Raft log in memory. Unconfirmed commits count too: they can only add entries, or record reads and departures that have happened.
A complete import whose move is undecided counts as an archive. Refusing every killed relay would have taught operators to waive the check.

**Cost.** The command holds the commits since the last checkpoint in memory.

**Tests.** `decommission_reads_the_log_of_a_killed_relay_…`, `decommission_reads_the_raft_log_of_a_group` and `decommission_refuses_the_unread_timeline_…` in `drain`.
