# H12: two restarts during a mirror's outage forced an upload of the whole store

**Found by** the storage tester (a model).

**Symptom.** The mirror lacked one commit, but the relay uploaded its whole store before it served, and never started if a second copy did not fit the quota.

**Cause.** The first start wrote a checkpoint while it waited. The second knew only the records after that checkpoint.

**Fix.** A start reads the records from the log's files. Only an append removes or reuses those, and a waiting start appends nothing. The hash chain verifies what it reads.
The tester also suggested preferring the mirror's shorter log. I did not, because a mirror that was rolled back would then erase confirmed commits.

**Cost.** Such a start reads the end of the log twice.

**Test.** `mirrors::unconfirmed_commits::start_sends_only_the_missing_commits_although_a_checkpoint_covers_them`.
