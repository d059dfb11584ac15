# `decommission` discarded unread archives without an option

**Found by** the core tester (a model).

**Symptom.** An account was recovered while its home was down. That relay returned, was drained and decommissioned, and the user never saw a message that was `delivered`.

**Cause.** The command asked only the directory, which knows nothing of archives. A drain does not move them.

**Fix.** If the directory shows no loss, `decommission` and `reset` open the store. They fail with `archives_remaining` if an archive has an entry that no device had acknowledged.
The new option `--discard-archives` accepts that. Needing `--discard-accounts` instead would teach operators to waive the larger loss.

**Cost.** An archive is read-only, so one that was read after the recovery is refused too.

**Second fix.** The tester of the fix (a model) showed two gaps. A relay that had not run since the recovery had no archive yet, so a hosted timeline now counts if the directory has a higher incarnation.
An empty data directory passed, and is now refused if the relay's mirror register has segments.

**Tests.** `drain::decommission_refuses_to_discard_an_unread_archive` and `drain::decommission_refuses_a_missing_store_and_one_that_has_missed_a_recovery`.
