# Failover and capacity with a machine for each node

## Problem

On one machine, resumption after a partition took 2.0 to 2.3 s, p99 rose to 353 ms during a catch-up, and three nodes passed only
28,125 messages/s each way. The shared disk was the suspect.

## The suspect was mostly wrong

On a 32-core machine without CPU steal, the *unchanged* build had a p99 of 50 and 67 ms during catch-up, and the unchanged
commit path passed 31,500/s. The earlier runs had 2 to 20% steal. The shared disk does stall all three logs together, but
for only 41 to 49 ms, about twice in 30 s.

Separate machines were worse. The first failovers at 22,500/s took 8 to 17 s. The guess was that reconnecting devices starved
the votes, but round trips between the followers stayed under 30 ms. In fact one follower's link carried 40 MB/s, the log grew by 67 MB/s,
and the new leader could commit nothing until that follower had caught up. A replacement machine had the same link. The three machines
with the best links (127 to 230 MB/s when chosen, later as low as 40) were used from then on. There, the tunnel's one
core is the limit: 78% busy with a single node at 22,500/s, and 97% with three.

## Commit path, on separate machines

The switches are in `71751bd`, removed by `9d1c205`. One run each:

| Variant | MB/s to a follower | p50 / p99 ms at 22,500/s (saturated) | At 17,325/s |
|---|---|---|---|
| Unchanged | 60 | 312 / 7,451 | 45 / 109 |
| LZ4 on each entry | 42 | 270 / 8,659 | |
| Three groups in flight from 32 KiB, `broadcast_submitted_on_append` | | | 70 / 183 |
| Both | 44 | 129 / 987 | |

The unchanged build later gave 132 / 1,359 and 124 / 1,383 at 17,325/s, so only the byte counts are above the noise. LZ4 costs
about 0.15 cores and changes the log's format, and the tunnel stayed saturated, so it was not kept. It is the first thing to try
for slow links. In one sample of the log, message rows were 58% of the bytes, and rows that the same entry overwrites 14%.

Requests of 256 KiB instead of 1 MiB, with the overlap above, were meant to shorten the queue that a catch-up causes. At 11,250/s,
4 of 45 seconds were above 100 ms instead of 6, and the median stayed raised for longer. Not kept. A rate limit was not measured:
a second fault during a catch-up already took 2.31 s instead of 1.35 s.

## Election and detection

openraft starts an election one timeout *after* the leader's lease has expired. That wait protects nothing, because a leader
without a lease already refuses writes and stays quiet. Followers now start a pre-vote when the lease expires: 0.6 s instead of 0.9 s,
with the same lease. Devices wait for a pong for 150 ms plus two round trips instead of 400 ms, so that their handshakes still overlap
with the election. Seconds to resumption:

| Setup | Build | Kill | Pause | Partition |
|---|---|---|---|---|
| Separate machines, 11,250/s | Before | 2.02 | 1.84 | 2.13 |
| | Both changes | 1.48, 1.56 | 1.35, 2.31 | 1.64, 1.70 |
| One machine, 22,500/s | Before | 1.6 | 1.5 | 2.4 |
| | Both changes | 1.2, 1.1, 1.2 | 1.2, 1.5, 1.3 | 2.1, 2.3, 2.4 |
| | Also 250 ms between a device's attempts instead of 100 | 1.1 | 1.9 | 2.4, 2.5 |
| | Both changes, proxy and driver at nice 10 | | | 2.1 |

A kill needs no ping, so its 0.4 to 0.5 s is the election's gain alone. The device's change was not measured by itself. The longer
interval was meant to save handshakes with the node that loses, and was not kept.

## Purges stalled commits

Timing each log operation showed purges of 44 to 111 ms, on both nodes of the quorum, as a returning follower released the retained
log. They ran on the thread that appends, and now have their own (`a574594`). p99 over seconds 10 to 25 after a partition was 166 and
107 ms before, and 114 and 100 ms after; after a pause, 85 and 67 against 64 and 77. A test shows that appends no longer wait, but
the gain in p99 is within the noise.

## What remains

After the election, the time goes to 7,000 handshakes and logins. A standby connection to each follower would avoid the handshakes,
at three times the connections; it was not built. The one move of 3.4 s during a directory failover did not recur, and its cause is unknown.
