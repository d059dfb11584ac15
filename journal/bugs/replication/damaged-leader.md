# H20: a damaged leader kept an erased node from joining

**Found by** the consensus tester (a model). The leader started four snapshots a second, and each failed at its damaged block.

**Cause.** Only the leader sends snapshots, and it kept leading after it had found the damage.

**Fix.** Damage is one of the impairments of [H17](../leases-and-clocks/leader-without-lease.md), in relays and in the directory. `doctor` advises an erasure only once the other voters are ready.

**Cost.** One failover.

**Test.** `damage::erased_node_joins_although_the_leader_has_a_damaged_block`. `replication-damaged-leader-blocks-join` passes.
