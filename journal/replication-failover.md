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

## A partitioned leader still answers pings

A partition took a second longer than a pause. The suspects were the fault proxy, which takes about six cores during the reconnection,
and the cost of a handshake. The proxy's profile at 4,500/s is flat: 42% in `sendto`, and 8% in `socket`, `connect` and `accept4`.
It was left unchanged.

The cause was detection. Devices still reach a partitioned leader and get its pongs, so they stayed until it ended its term after 0.9 to 1.0 s,
although its successor led from 0.5 to 0.6 s. Then all of them started their handshakes at once. A stalled submit now starts the failover too,
and the leader's `Closing` no longer cancels that attempt (`58c1645`). Alternating runs at 22,500/s on an otherwise idle machine:

| | Before | After |
|---|---|---|
| Partition, seconds until 50% are received | 2.50, 2.13, 2.05 | 1.38, 1.25, 1.06 |
| Until 99% | 3.84, 3.14, 2.92 | 2.40, 2.50, 2.34 |
| p99 ms over seconds 10 to 25 | 99, 51, 74 | 65, 74, 62 |
| Kill, seconds until 50% | 1.17, 1.14, 1.00 | 1.22, 1.04, 1.11 |
| Pause, seconds until 50% | 1.56, 0.93, 1.09 | 1.11, 1.01, 1.01 |

The earlier p99 of 100 to 166 ms did not recur with either build, so the change does not explain its absence.

A leader that is only slow now causes more handshakes with its followers. A device has one attempt at a time, which a follower holds for
up to 3 s, and keeps its connection. `three_nodes.toml` for 12 s, with 20,000 accounts of which half are online; ranges of three alternating runs:

| Condition | Build | Thousands saved in 12 s | Leader's CPU s | A follower's CPU s | Thousands of TCP accepts, whole run |
|---|---|---|---|---|---|
| Overload: two cores a node | Before | 396 to 425 | 21.7 to 21.9 | 12.6 to 17.4 | 102 to 120 |
| | After | 393 to 406 | 21.6 to 21.8 | 16.4 to 20.2 | 134 to 150 |
| 350 ms a sync on all nodes, for 5 s | Before | 466 to 500 | 39.3 to 40.2 | 5.0 to 5.8 | 20 |
| | After | 481 to 499 | 39.3 to 39.6 | 7.3 to 9.1 | 33 to 35 |

No run had a change of leader. Under overload, most of the needless handshakes precede the change, presumably because pongs are late.

Not built:

- Ending the term when the lease expires, after 0.45 s. Any stall of that length would then disconnect every device.
- TLS tickets that are valid on all nodes. They need a shared, rotating ticket key, and the target holds without them.

## The directory outage at a higher rate

At 18,000/s each way the data grew by 1.85 KB a message, not the expected 1.5 KB, and the run was stopped for lack of disk space.
The first run at 14,500/s shared the machine with other tests. It lost nothing, but in two periods with a load average of 60 to 98 the
relays refused submits as overloaded: p99 43 s, maximum 62 s, and a scheduling lag of 265 ms. The same binary and schedule on the
quieter machine had a p99 of 50 ms.

## What remains

After a partition, the last 1% of the deliveries still take over 2 s. A device that only receives has no submit to stall, and
waits for the end of the term. After the election, the time goes to 7,000 handshakes and logins. A standby connection to each follower would avoid the handshakes,
at three times the connections; it was not built. The one move of 3.4 s during a directory failover did not recur, and its cause is unknown.

## Elections on slow disks

Tests on an overloaded machine had a directory without a leader for 30 s. Pausing its nodes at random, in 660 starts, did not reproduce that; delaying every sync did.
An election saves four votes in turn, each with two syncs, and openraft's timers run meanwhile. A node now refuses pre-votes during its own save of a vote, and for a multiple of that time,
until a leader has a quorum. A refused pre-vote changes no state, so no safety rule is affected. Runs in which a three-node relay delivered again within 90 s of losing its leader:

| Delay of each sync | No refusal | 3 times the save | 10 times (chosen) |
|---|---|---|---|
| 100 to 170 ms | 1 of 1 | not run | 5 of 5, in 5 to 7 s |
| 200 to 500 ms | 0 of 2 | 5 of 6, in up to 69 s | 11 of 11, in 8 to 11 s |
| 800 ms | 0 of 1 | 0 of 2 | not run |

The times are those of the whole test. Three times was too short: a new leader's lease ends during its own save, and openraft then suppresses its heartbeats for 1.2 s.
Above 600 ms, a save outlasts the vote request's timeout of 1.2 s, and only a longer `election_timeout` helps.
