# L23: three periods with one copy

**Found by** a reader of the project's records (a model). The documents listed all three as limits.

**Before a store's first mirror: fixed.** A store that was written with `mirror.enabled = false`, or by a release without mirrors, confirmed commits while it
looked for a mirror and copied itself there. One lost disk lost them. Its first term now starts once a quorum has a complete copy. The head row shows
that no writer of a segment has committed yet, so the wait survives a restart. A damaged store cannot be copied, and serves at once.

The tester of this fix (a model) found two faults in my first version: it missed a store that 1b487a5 had left `unmirrored`, and it refused a backup during the wait.

I rejected the upload that a start uses for a full register. It begins again after each failure, and its abandoned parts count against the quota.

**Cost.** Such a relay is unavailable for the time of its first copy, and for as long as no mirror has room, unless it sets `mirror.enabled = false`.

**Test.** `mirrors::restore::store_that_was_written_without_a_mirror_serves_only_once_it_has_a_copy`.

**During the copy to a new mirror, and after a mirror drops a damaged tail: unchanged.** By reading, both need two faults. A mirror that was only left keeps
its copy until the new one is complete, and the commands now [say so](bug-l3-mirror-released-during-copy.md). If its disk is lost or damaged, one of two copies is gone, and no rule
can make the next appear at once. `mirror.count = 2` with `mirror.quorum = 2` covers that. The same holds after a rollback of the directory has lost the register.
