# H17: a node without a lease kept leading

**Found by** the consensus tester (a model). A node that had restarted during a directory outage won an election, and the relay served nothing.

**Cause.** Raft elects by the log alone, and nothing made such a leader resign.

| Option (only the last was built) | Problem |
|---|---|
| No campaign without a lease | A group that starts has no lease until it has a leader. |
| Resign to the voters in turn | If no node has a lease, leadership rotates for ever, and interrupts the report that a directory repair waits for. |
| **Ask the voters for their impairment, and transfer to a lower one** | Chosen. It also covers a wrong clock, a nearly full disk and [damage](../replication/damaged-leader.md). |

**Cost.** The relay serves nothing for the 3 s until the transfer. The replication protocol gains one request. An older node closes the connection
that carries it, and so is never chosen.

**Tests.** `leadership_moves_to_the_least_impaired_voter`, and `recovery::stalled_nodes::leader_without_a_lease_is_replaced_by_a_ready_one_during_a_directory_outage`.
`lease-leader-without-lease` passes. The transfer is Raft's own, so no safety rule has changed, and no model covers it.
