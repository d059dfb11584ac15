# A former mirror kept its part of a copy

**Found by** a run of the system tests on an overloaded machine, in which `relay_that_outgrows_its_mirror_…` failed.

**Symptom.** A relay went from mirror A to B, and A caught up. B kept the files of its segment, and one of its slots, until the relay had replaced its whole checkpoint.

**Cause.** A's copy needs a segment before B's, so the register keeps B's for its base, without naming B. A mirror deleted only unlisted segments.

**Fix.** A mirror also deletes listed segments if none that it stores names its key. That alone is unsafe: a relay that returns to B counts them again, and B may read an older register afterwards.
Such a relay opens its next segment before it lists any, so B deletes nothing while it stores a segment beyond the register's epoch.

**Cost.** A later return to B needs a whole copy. The nodes of a group share a key, so one of them keeps a segment that it has shared with another until the relay drops it. After an abandoned switch to B,
the deletion waits for the next segment, so the relay appends one after 10 s, on the same mirrors. A request to delete the unproposed segment would have raced with the other attempts that share its id.

**Tests.** `mirrors::switching::replacement_deletes_its_segment_after_the_former_mirror_has_caught_up`. The mirror model fails without `Condition::KeepReleasedForLaterSegment`.
