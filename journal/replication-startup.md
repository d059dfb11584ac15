# Starting a node with an old or empty disk

## Problem

Raft is safe only if a node remembers its votes and acknowledgements. A restored VM snapshot looks like a normal
restart. The starting design's rule was unchecked: collect term and last log id from as many other voters as make a
majority, then support no leader or candidate behind them.

## Options

The model is `crates/storage/replication/src/startup/rollback_model.rs` (stateright). It shares the floor's merge and
comparison with the implementation; Raft itself is modelled, not openraft's code.

| Rule | Result |
|---|---|
| Log floor only | Unsafe with 3 voters, 12 steps: the node acknowledges a leader that it had voted past. |
| Vote floor only | Unsafe with 3 voters, 14 steps: the node helps elect a candidate that lacks a committed entry. |
| Both, from a majority of other voters (the design) | With 3 voters this is every other voter. **Unsafe with 5**, 14 steps. |
| Both, from every other voter, or from an entry that the leader commits without the node | No violation. Chosen. |

The five-voter counterexample: E votes for candidate B, and is rolled back. It collects reports from A, C and D, none
of which has seen B's candidacy yet. B still counts E's vote, and wins with C's. E then votes for A, whose vote is
lower, and both leaders commit at index 1. A majority of reports intersects every *completed* quorum, but not one that
is still being collected.

Asking every voter fixes that, but would make each restart wait for all nodes. The barrier entry restores availability
while there is a leader: a majority without the starting node then holds an entry newer than any earlier candidacy, and
refuses it.

Largest bounds, each with three choices of the restored node, 143 s on 4 threads in total:

| Voters | Candidates | Terms | Log length | States |
|---|---|---|---|---|
| 3 | 3 | 3 | 3 | 2.8, 2.4 and 2.1 million |
| 5 | 2 | 2 | 2 | 8.3, 6.0 and 11.8 million |

Not built: boot-id vectors on every message, so that a candidate discards the votes of a node that has restarted. That
would let a leaderless five-voter group start with one voter missing, but needs changes inside openraft's vote counting.

## Cases outside the model

These came from reasoning about the rule, and each but the last has a test in `tests/group/disks.rs`.

- A disk from the time when the node was the only voter names nobody to ask, and would elect itself. A sole voter
  therefore asks its configured peers.
- `bootstrap = true` in a config file creates a second group on the day that the disk is erased. The request is a file
  in the data directory instead, and is withdrawn if a peer already has a group.
- After a forced bootstrap, the two lost nodes are still a majority of the old group. Group ids keep them apart.
- Bootstrapping the new, empty node of a growing relay would overwrite the old node's data with an empty snapshot. A node
  with unreplicated data refuses to join.
- A report includes entries that are not durable yet, because the leader may already have sent them. If the leader then
  loses them in a crash, no log reaches the floor. A node that has not caught up therefore collects its floor again.

## Two gaps found by the independent review

Each was found by reading, then reproduced by a test in `tests/group/disks.rs` before the fix.

**A restored initial disk.** The bootstrap request was withdrawn only if a peer *answered* that it had a group. The output
of `vireo directory init`, copied to a replacement machine that cannot reach its peers yet, therefore founded a second
group and was its ready leader within 2.5 s. A relay's receipt would expose that, but an empty directory confirms "no such
account". Waiting for every peer was rejected without being built, because a group could then not start until its last
machine exists. A majority is enough: it includes a current disk. A single node with data still bootstraps at once, since
its peers do not exist yet and its receipt covers it.

**An entry that only a learner holds.** A leader sends an entry before its own fsync. After a power loss of all nodes, the
only copy can be on a read replica or a joining node. If `peers` listed that node, its report raised every floor to a log
id that no voter could reach, and no leader was elected in the test's 90 s. The model has only voters, so it could not
show this. Ignoring learners' reports would also work, but would let a sole voter with an old disk overwrite what its read
replicas have applied. A learner now reports its last applied entry, which is committed.

## Outdated `peers`

The rule for a sole voter relied on the operator adding each new voter to `peers`. Without that edit, the first node's old
disk led a group of one within 2.5 s, and an erased disk had nobody to ask. The tests are in `tests/group/peers.rs`.

| Option | Result |
|---|---|
| Refuse growth until the config lists the new voter | Not built. A node reads its config once, so growth would need a restart or a reload. |
| Record the voters in a file beside the config | Kept. Without it, the old disk serves while the other nodes are down. Beside the data directory, the file would often be on the lost disk. |
| Send the caller's address first on each connection, and let a sole voter wait for one | Kept. Without it, a node whose members file was lost or restored too is ready without acknowledged rows, next to a running group. It adds 1.2 s to each start of a sole voter. |

The file is written only while the node is ready, because an old disk would otherwise overwrite it with its old membership.
It also records which entries of `peers` were removed, so a group that has shrunk to one voter does not wait for them.

## One decision function

The first model shared only the merge and the comparison with the node, so it could show neither of the two gaps above. All
decisions now come from `decide_startup`, which both models call, and the floor is named the recovery bound.

- The rollback model has a learner and the property that some voter reaches the bound. A learner that reports its whole log
  violates it. Keeping each report instead of their merge gave 839,000 states for one term of five voters, so only
  that scenario merges them.
- The growth model has bootstrap and promotions, and no elections. One model with both was not built. It finds the documented
  limit by itself: without `peers`, members file and callers, the first node founds a second group.
- Its first property was too strong. We required every starting node's bound to cover all committed entries. In the
  counterexample a lagging learner asks only an erased first node. That learner has forgotten nothing, so the property now
  applies to the restored node.

## A stale log behind a snapshot

openraft purges at start-up only if the log's last id is below the applied one. Ids compare by term first, so a log that ends at
(3, 2) survived a snapshot at (2, 6). Our index finds entries by position, and returned 11 and 12 for 7 and 8. The log now
applies Raft's own rule when it opens: unless it contains the checkpoint's last entry, it is discarded. A gap that is already on
disk is repaired if the checkpoint is still the snapshot. A later checkpoint may hold the wrong entries, so it is reported as damage.

## The models' bounds

One function without I/O, `decide_startup`, makes these decisions, and two stateright models check it. One has elections among
three or five voters and a learner, and shows that a committed entry is lost without the vote, without the log id, or with
reports from only a majority, or with an unconfirmed restart record. The other has no elections, and follows a group from its bootstrap to four nodes. Each has
one rollback; `tests/group` covers removals, forced bootstraps and conversions of a single node.
