# O13: the documents contradicted each other

**Found by.** The author of the list of promises (a model).

**Symptom.** Sixteen pairs of statements disagreed.

**Cause.** Summaries had not followed later changes.

**Fix.** Eight are corrected by the code: a mirror on a directory node during an outage, mixed releases in a group, cold reads, the rank of
a `moved` route, a start from a backup, clocks and leases, the erasure of deleted messages, and flipped bits. Most of the other eight set a
promise against an open bug: a mirror on the relay's machine, takeovers without a relay as the mirror, recoveries, restored profiles, and
the directory's access to mirror keys. Those promises stand, and the README lists the bugs.

**Cost.** None.

**Test.** None; only documents changed.
