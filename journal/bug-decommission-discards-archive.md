# `decommission` discarded unread archives without an option

**Found by** the core tester (a model).

**Symptom.** An account was recovered while its home was down. That relay returned, was drained and decommissioned, and the user never saw a message that was `delivered`.

**Cause.** The command asked only the directory, which knows nothing of archives. A drain does not move them.

**Fix.** If the directory shows no loss, `decommission` and `reset` open the store. They fail with `archives_remaining` if an archive has an entry that no device had acknowledged.
The new option `--discard-archives` accepts that. Needing `--discard-accounts` instead would teach operators to waive the larger loss.

**Cost.** An archive is read-only, so one that was read after the recovery is refused too. The check reads the last checkpoint, because the replay of a log belongs to a start and its mirrors.
After a kill instead of a stop, it therefore misses an archive of the last 30 s.

**Test.** `drain::decommission_refuses_to_discard_an_unread_archive`.
