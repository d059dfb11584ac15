# L23: three periods with one copy

**Found by** a reader of the project's records (a model). The documents listed all three as limits.

**Before a store's first mirror: fixed.** A store that was written with `mirror.enabled = false`, or by a release without mirrors, confirmed commits while it
looked for a mirror and copied itself there. One lost disk lost them. Its first term now starts once a quorum has a complete copy. The head row shows
that no writer of a segment has committed yet, so the wait survives a restart. A damaged store cannot be copied, and serves at once.

The tester of this fix (a model) found two faults in my first version: it missed a store that 1b487a5 had left `unmirrored`, and it refused a backup during the wait.

I rejected the upload that a start uses for a full register. It begins again after each failure, and its abandoned parts count against the quota.

**Cost.** Such a relay is unavailable for the time of its first copy, and for as long as no mirror has room, unless it sets `mirror.enabled = false`.

**Test.** `mirrors::restore::store_that_was_written_without_a_mirror_serves_only_once_it_has_a_copy`.

**While a lost copy is replaced: fixed if the loss is known.** After a mirror had returned with an erased disk, the relay confirmed commits in a new segment at once. Those records cannot be restored without
the older data, so a message that was saved *after* the loss was on one disk. The same held after damage, a dropped tail, `declare-lost`, and a directory rollback that lost the register.

A segment that follows a start, a closed connection or damage now confirms nothing until the listed mirrors have listed their segments. If all answer and no intact copy results, commits wait
until the backfill is complete. An answer stays valid if its mirror then falls silent.

I considered deferring only new messages, as near a quota. That lets through the submit that was already waiting when the mirror returned, which is the likeliest one.

**Cost.** After such a loss the relay serves nothing, reads included, for the time of the copy. Each start takes one more connection to its mirror. The wait is skipped where it could never end: if the
store is damaged too, or the quota refuses the copy.

**Tests.** `mirrors::switching::message_that_is_saved_after_the_erasure_of_the_only_mirror_can_be_restored`. The mirror model fails without `Condition::CopyBeforeConfirmation`.

**Not changed: a mirror that does not answer.** The relay cannot tell a destroyed machine from a restarting one. Waiting in that case would stop every relay for each outage of its mirror, against the promise
that commits resume on the next one, which `restarted_mirror_gets_only_the_missed_commits_…` tests. It would not save the older messages either: they were on two disks, both of which are lost before any
third copy can be complete. `mirror.count = 2` covers the loss of two disks. `relay_is_restored_during_the_replacement_of_a_silent_mirror` shows the case, and is expected to fail.

Status: not reached
