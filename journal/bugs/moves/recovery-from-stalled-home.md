# L2: a recovery discarded the mail of a home that only renewed its lease

**Found by** the consensus tester (a model). A group without a quorum, or a single node without a mirror, answered no login. `account recover` then
gave the account a new incarnation when the home returned, although a home that was wholly down would have kept its mail.

**Cause.** The directory took any renewal as proof that the home serves, and advised no wait. A follower renews without a quorum, and since e4f24cb
a leader renewed without a commit.

**Fix.** A leader renews only after a commit, which is a barrier if it has nothing to write. The directory keeps the time of the last renewal whose
receipt it has accepted, and uses that for the claim delay and for exporters. Any renewal still blocks `take-over` and `declare-lost`, because
a follower may hold a lease.

I did not make the client wait whenever its home does not answer, as the report also suggested: a home that refuses one user could then delay that user by a whole lease.
A single node of 1b487a5 therefore keeps the bug until it is upgraded.

**Cost.** One round trip to the mirror or the voters in each second, without an fsync. A relay that cannot commit for 2.5 s no longer keeps a second copy from starting.

**Tests.** `recovery::stalled_nodes::recovery_waits_for_a_home_that_reaches_no_mirror`, and `recovery_waits_for_a_group_without_a_leader` in the
simulator's `leases`, which catches the mutant `ReceiptWithoutCommit`. Both `consensus-recovery-from-*` scripts pass.
