# Restart storm

Problem: after a restart, new conversations must keep a p99 under 1 s while both backlogs drain. Each
figure is one run on 32 cores that other work was also using. "Small" has 60 relays and 0.9 million
queued messages; "medium" has 400 and 1.2 million; "full" is `restart.toml`.

| Change | Size | p99 of new conversations | Note |
|---|---|---|---|
| None | medium | 35 s, 47 s | The relay got 1.2 to 1.5 cores. `nice` has no effect between sessions, so these runs measured the neighbors. |
| List X25519 before P-384 | | | No effect: a rustls server ranks the groups itself. `ring` stayed at 14 to 16% of the profile. |
| A `backlog` flag, and a separate receive queue for requests and verdicts | medium | 4.4 s | With scheduling priority from here on. Drained in 15 s. |
| Remove P-384 | medium | 5.0 s | `ring` fell to 6%. The first submits were saved after 1.7 s, not 2.4 s. |
| The same | small | 2.7 s | Only messages *from the largest peers* were slow. |
| Never take back granted credit | small | 3.0 s | A wrong guess. |
| Verdicts leave the backlog queue | small | **0.28 s** | Waiting verdicts had used up the link's read budget, so live deliveries behind them were not read. |
| The same | full | 46 s | 4 cores available. Drained in 114 s; 21,419 flows timed out and 5.4% were retransmitted. |
| Live credit counts from the backlog's peak; 512 backlog inputs a batch, not 256 | full | 14.5 s | A quieter machine, so not this change's gain alone. Drained in 69 s; 0.77% retransmitted. |
| The same, on an idle machine | full | 17.5 s | Drained in 77 s; 0.53% retransmitted. |

The next guess was wrong: that received backlog waits for seconds at the slowest partition, until flows
time out. The counters showed only 683 timeouts among 5 million messages.

## Verdicts filled the link

Separate live streams from five groups of peers showed that the delay grew with a peer's live rate, while that
peer used a tenth of its core. The runs below fill the same queues at 35,000 messages/s each way, on an idle
machine, with the driver [off the relay's cores](large-relay.md).

| Change | New conversations, p99 | From the largest peer in seconds 3 to 15, p50 / p99 | Drained in |
|---|---|---|---|
| None | 20.6 s | 24.2 / 25.2 s | 58 s |
| Little backlog is sent while verdicts wait; a turn ends after 64 outputs | **0.32 s** | 86 / 836 ms | 50 s |
| A live byte counts as 64 of backlog in a peer's window | 0.28 s | 76 / 526 ms | 45 s |

Credits bound what the *receiver* has not processed, and 399 idle peers process at once. Nothing bounded the
verdicts that came back. A poll's budget was 256 messages, but one turn could send 2,048, and a batch took only 384
verdicts. The excess waited in the sockets, ahead of each live delivery on that link. The quarter window of live
credit then carried a few messages a second, and the rest queued at the peer.

The second change is within the noise of one run overall. It stays because it lowered the early p99 of all five groups,
by 30 to 54%.

## When the route cache is written

A node writes the file `route-cache` when it stops, and
  every 30 s or 150 µs for each route.

## Without mirrors (3327dbd)

An 8-core relay is killed with 5 million messages queued, while its 399 peers hold 5 million more for it. Three
runs at `3327dbd`, with everything on one 32-core AMD EPYC virtual machine. No invariant was violated. One run met the targets
but is `invalid`, because the driver's p99 scheduling lag was 138 ms.

| | Target | Result |
|---|---|---|
| Submits of the first second are saved after (p50) | 3 s | 0.60 to 0.67 s |
| Both backlogs drain in | 120 s | 50 to 55 s |
| Peak resident memory | 2 GiB | 1.3 GiB |
| Retransmitted by the restarted relay | 1% | At most 0.02% |
| New conversations meanwhile, p99 | 1 s | 0.24 to 0.30 s |

The drain time is that of the last message to an online device.

`restart_long_queue.toml` queues 50 million messages at the relay, of 64 bytes each so that they fit the disk, and none
at its peers. Submits of the first second are saved after 0.27 s, and the queue drains in under 4 minutes within 1.1 GiB.

## With mirrors (5a3e0dd9)

The first run of `restart.toml` with mirrors **fails**: new conversations have a p99 of 1,388 ms, where 1,000 is allowed. All 10,063,582 messages arrived once, and none was retransmitted.
The backlogs drained in 101 s instead of 55. That is one run, on an otherwise idle 32-core virtual machine with 0.4% steal.

| At relay 0, over the whole run | Mean, ms | p99, ms |
|---|--:|--:|
| A submit's queue; its handler; its commit | 158; 0.9; 96 | 2,759; 11; 964 |
| A delivery's queue; its handler; its commit | 100; 5.9; 85 | 976; 29; 638 |

The machine was 23% idle and waited 12% of the time for its disk, which all 400 relays and their mirrors share. Deliveries stalled for 0.8 to 1.6 s seven times in the 21 s after the restart.
The small relays switched mirrors 555 times, and relay 0 never. So the delay is in commits and in the queues before them, not in the handlers. Whether the disk or the mirrors cause it was not separated.
