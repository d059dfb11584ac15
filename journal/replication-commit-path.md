# The replicated commit path and failover

## Problem

A replicated relay should keep 70% of one node's capacity and resume deliveries within 2 s. All figures are from shared
8-core virtual machines; current ones are in `docs/performance/replication.md`.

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

Proposing a group before the previous one has *committed* is unsafe with openraft: a leader whose lease lapses briefly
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

## What remains

Each follower receives one request of up to 4 MiB at a time, so transfer and fsync do not overlap. After 12 s of
downtime at 11,250/s each way, a node needed 17 s to catch up in one run and 48 s in another. Streaming appends is the next step. Under overload after
a failover, some older messages also waited until the load ended, while new ones were delivered.
