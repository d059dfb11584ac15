# The replicated commit path and failover

## Problem

A replicated relay should keep 70% of one node's capacity and resume deliveries within 2 s. The first three sections are from shared
8-core virtual machines, the rest from 32-core ones; current ones are in `docs/performance/replication.md`.

## Commit path

One group commit is one Raft entry, and the Raft log is the only log. Raft runs on its own thread, so that a busy relay
does not delay heartbeats. `cargo run --release -p vireo-replication --example commit_rate` gives rows of 1 KiB per second:

| Variant | 1 writer | 16 writers | 256 writers |
|---|---|---|---|
| One node (5 runs) | 19,400 to 23,800 | 121,000 to 186,000 | 347,000 to 455,000 |
| Three nodes, one group at a time (3 runs) | 4,100 to 6,000 | 34,000 to 35,500 | 142,000 to 168,000 |
| Three nodes, next group replicates while one is applied (2 runs) | 4,900 to 5,900 | 38,300 to 40,300 | 157,000 to 182,000 |

The overlapping variant is commit `19f1ab0`, removed by the next commit. On separate machines its runs were no better
(at 11,250/s each way: new terms 4.4 s and 3.8 s after the faults, against 1.3 s and 12.6 s), and the variation between
runs was far larger than its gain. It deserves another measurement on a steady network.

Proposing a group before the previous one is in the log is unsafe with openraft: a leader whose lease lapses briefly
refuses one proposal and accepts the next. Its `broadcast_submitted_on_append` option showed no gain above the noise of a
busy machine (p50 0.92 to 1.00 ms with it, 0.85 to 0.91 ms without).

## Failover

Seconds from the fault until half of the next messages are received, at 4,500 messages/s each way on one machine:

| Version | Kill | Pause | Partition |
|---|---|---|---|
| First (two runs) | 3.9 to 4.0 | 3.8 to 3.9 | 5.3 to 5.6 |
| Followers hold a device's handshake until they are elected | 3.7 | 3.6 | 6.0 |
| Also X25519 in place of P-384, no directory lookup during an election, no handshake with the deposed leader (two runs) | 1.5 to 1.6 | 2.2 to 2.3 | 2.3 to 2.5 |

The wrong guess was that repeated handshakes caused the delay. Holding them gained nothing by itself: samples every
250 ms showed a leader after 0.8 s, peers delivering at once, and the machine saturated for 2 s more by the *first*
handshakes of 2,100 devices. The last row's changes were measured only together, with the overlapping commit path and
unrelated speed work; the key exchange is probably most of the gain.

## A follower must keep the leader's log

Followers first purged all but 32 MiB. On separate machines at 22,500/s, a killed node was still catching up when the
leader was paused. The elected follower no longer had the entries, and began a snapshot that took 52 s, so nothing
committed until the paused node returned. Append requests now carry the leader's first retained index. The same
sequence then took 6.4 s.

## Catch-up

After 12 s of downtime at 11,250/s each way, a node on its own 8-core machine needed 17 to 48 s to catch up. Each entry cost
one thread switch to be read and one to be applied, and requests went one at a time. The last line of `commit_rate`, in three
alternating runs:

| Variant | Rows/s |
|---|---|
| Before | 204,000, 173,000, 190,000 |
| Reads and applies in batches (`e0939ca`) | 282,000, 213,000, 154,000 |
| Also four requests in flight (`a26f68f`) | 295,000, 311,000, 246,000 |

Pipelining has a cost: one writer's p50 commit took 0.96 to 1.31 ms, against 0.86 to 0.93 ms before. On an overloaded
machine it also caught up more slowly than batching alone. Requests were then cut from 4 MiB to 1 MiB, which keeps the bytes in
flight as they were; a comparison of 4 MiB with 512 KiB was lost in CPU steal. Snapshot chunks use the same pipeline, and
that gain was not measured by itself.

## Several groups in flight

The next group may be proposed safely once the previous one is *appended*, which the log reports. p99 in ms:

| Groups in flight | 28,125/s each way | 39,375/s each way |
|---|---|---|
| One | 69 | 136, 311 |
| Always two (`c80d9ef`, removed by `a7b1e10`) | 118 | 136, 155 |
| Three, with `broadcast_submitted_on_append` | 257 | |

The differences follow the host's CPU steal (0 to 11%), not the variant. But a run with 20% steal showed a real limit: commits
took 43 ms, workers were 40% busy, and some messages waited until the load ended. A group holds 2 MiB, so one per round trip
was less than the load. The waiting messages were not starved in an outbox, as first assumed. They were refused with
`overloaded` and not yet saved (p99 save latency 32.1 s of a 32.3 s delay), and a single node refuses likewise above its capacity.

Now only groups of 1 MiB or more overlap (`063046f`). With 40 ms between the nodes and 45,000 submits/s offered, the federation
saved 37,400/s instead of 31,600/s, and p50 fell from 2,425 to 445 ms, in one run each.

A unit test with a mock follower covers a refused proposal followed by an accepted one. An earlier test that restarted both followers passed even without the
wait for the append, probably because the term ended first.

## Failover at full rate

A device noticed a paused leader only after 1.4 s. It now pings 150 ms after an unanswered request, so its handshakes overlap
with the election. That change was not measured by itself. Each run at 22,500/s each way, as seconds to resumption and p99
in ms over seconds 10 to 25:

| Setup | Steal | Kill | Pause | Partition |
|---|---|---|---|---|
| One workload through the proxy, 4 MiB requests | 4% | 1.7, 140 | 1.8, 146 | 2.0, 90 |
| The same, 16 peers, three nodes on the same 8 cores | 3% | 2.0, 404 | 1.9, 143 | 2.4, 259 |
| The same, 16 peers, followers on the driver's cores | 9% | 3.3, 3,342 | 2.9, 155 | 3.2, 5,222 |
| Proxy only for the partition, 512 KiB requests | 7 to 11% | 1.4, 121 | 1.8, 164 | 2.8, 146 |
| The same, 4 MiB requests | 19% | | | 2.8, 2,923 |
| The same, 1 MiB requests | 15 to 20% | 2.1, 233 | 2.3, 3,035 | 3.5, 17,023 |
| Final | 2 to 3% | 1.7, 145 | 1.6, 159 | 2.3, 353 |

The placement of processes mattered more than any change to the code. Without faults, followers now get their cores last;
before, the peers were crowded onto seven cores and the leader's (p99 706 ms at 39,375/s, against 136 to 311 ms).

[replication-failover.md](replication-failover.md) continues with a machine for each node.

## Requests in flight, and their timeout

- Up to eight entries are in flight, and as many requests to each follower, whose [syncs overlap](../docs/storage.md) on a slow disk. A group
  under 4 KiB waits for all earlier ones.
- A follower reports each part of a slowly arriving request. A request fails only after no report for four election timeouts,
  a round trip and 2 s for each MB that the follower must write. Each failure doubles that, up to 20 s.
