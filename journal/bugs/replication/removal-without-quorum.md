# A removal just after a voter's stop ended the quorum

**Found by** the core tester (a model). One of three voters stopped, and `remove-node` removed another within 1.2 s.

**Cause.** The check for a remaining quorum accepted heartbeats from before the request.

**Fix.** It counts only voters that hold the entry which the leader commits for each request.

**Cost.** A refusal takes two election timeouts. A voter that lags by more than that does not count.

**Test.** `removal_is_refused_immediately_after_another_voter_has_stopped` in `vireo-replication`.
`replication-remove-node-leaves-no-quorum` passes.
