# L8: a copy of a replicated relay served beside it, and then stopped it for good

**Found by** the consensus tester (a model), who rehearsed a restore with `force-bootstrap`.

**Cause.** A group kept one boot id for ever. The directory looks for a second process only when the id changes, and each copy's index was evidence against the other.

| Option (only the last was built) | Problem |
|---|---|
| A new boot for each group id | Copies of whole disks keep the group id. |
| A new boot when the leader has no lease | A restarted node that is elected during a directory outage would void the others' leases. |
| **A new boot in each term** | Chosen. It deletes the special case. |

[The first design](../../leases-and-receipts.md) rejected this because each failover would need the directory. That was wrong: the new leader serves under
the lease that it held as a follower, and stores its boot when it can.

Followers' leases were a second way in: once the copy's leader had exited, a follower with a lease would have served. A follower now takes its first
lease only if the directory's receipt is of the boot of the *current* Raft term. The low 16 bits of a group's boot id hold that term, so no row changes.

**Cost.** After a failover whose old leader keeps its connection, the directory accepts the new boot up to 2.5 s later, and claims wait that long.
A group's boot id has 37 random bits.

**Tests.** `rollback::forced_bootstrap_of_a_copy_stops_and_the_group_keeps_serving`. The simulator's `leases` runs 500 seeded walks over the production
rules, and catches the mutants `SharedBoot` and `FollowerIgnoresTerm`. `lease-copy-of-replicated-relay` passes.
In one run, I upgraded a group of 1b487a5 node by node, and moved leadership to each node after each step. All stayed ready, and all 13 messages arrived.
