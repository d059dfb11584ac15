# Timeouts that follow progress

## Problem

One 240 kB message to a replicated peer over 1 Mbit/s never arrived. It takes 1.9 s, the link closed after 1 s without a complete
frame from the peer, and each new connection started it again. The same fault was in Raft requests (which assumed 500 kB/s), directory
calls (10 s), the reply timeout of a delivery (10 s), a pull (0.5 s, and each repeat sent the chunk again) and an idle export (12 s).

## What counts as progress

| Option | Result |
|---|---|
| Longer timeouts, or one scaled by size | Not built: they slow failover, and still fail below some bandwidth. |
| Completed writes | Not built: socket buffers accept up to 4 MB that have not arrived. |
| The kernel's count of acknowledged bytes | Not built: a proxy or a paused process's kernel acknowledges too, and it is not portable. |
| A small frame from the receiver while a frame arrives in parts | Kept. It needs no timer, and an idle connection stays silent. |

Arrivals are observed below TLS, because one 16 KiB record takes 4 s at 32 kbit/s. For the same reason the fault proxy had to pass
packets instead of 32 KiB chunks.

## A silent peer

Progress reports do not cover a TCP retransmission stall of over 1 s. Doubling the timeout after each expiry ends the loop, and Raft
connections do that. On a peer link it would still lose the transfer once, and make a second failover slower. So the link keeps its
connection while it dials the other nodes. The node that has the connection answers `AlreadyConnected`; otherwise the dial itself would
replace it. The first version did not restart the timer on that answer, and a test showed a second dial at once.

Each peer used to dial each node every 100 ms during an election, which from 400 relays would be 4,000 handshakes a second at a follower.
A follower now holds the connection until the election ends.

## Timeouts above the link

The core cannot see bytes. A flag for "the link is busy" was rejected, because on a saturated link a request that the peer dropped would never
be repeated. Instead `Ping` and `Pong` queue behind all other frames, and timeouts add three times their delay. Such samples include
queueing, so failover uses only the shortest.

The first version pinged only once large frames were flowing. When the round trip rose from 0 to 2 s on an open link, a move sent 202 kB for a
100 kB account, because the pull was repeated before any byte came back. A pull now causes a ping too.

A fence still ends after 20 s, because it bounds the delay of the account's messages. A move over a link whose queue is longer
than that completes only when the queue has shortened.

## Results

`cargo test --test system -- slow_links:: --show-output`, one run each, a single node sending to a relay of three, each payload sent once:

| Transfer | Path | Seconds | Transmission alone |
|---|---|---|---|
| Message, 240 kB | 1 Mbit/s | 2.1 | 1.9 |
| Message, 50 kB | 32 kbit/s | 13.4 | 12.5 |
| Message, 240 kB, with the handshake and the verdict | 1 Mbit/s, 2 s round trip | 10.0 | 1.9 |
| Move, 240 kB | 140 kbit/s | 13.9 | 13.7 |
| Move, 100 kB, directory as far | 10 Mbit/s, 2 s round trip | 15.2 | 0.1 |

Seconds from a fault on a three-node relay's leader to the median receipt of the messages sent 0.1 to 0.3 s later, with 150 messages/s
inbound only, so that the peers must notice. The machine was busy with other work.

| Build | Kill | Pause | Partition |
|---|---|---|---|
| `9da5c7d` | 0.5, 0.6, 0.6 | 1.1, 1.1, 1.1 | 1.2, 1.2, 1.2 |
| Timeouts checked every 250 ms, alternating with the above | 0.5, 0.6, 0.6 | 1.2, 1.2, 1.2 | 1.3, 1.2, 1.3 |
| Timeouts run at their deadline (kept; one run of a debug build) | 0.6 | 1.0 | 1.0 |

## Handshakes

1,024 idle sockets blocked a port for 10 s. Replacing the oldest handshake with each new socket would let a real burst abort its own
handshakes, so only stalled ones are replaced. A flood that keeps sending valid `ClientHello`s at over 400 a second still delays peers.

Abandoned handshakes were first detected by the socket's readiness, which never showed the close: tokio assumes that an accepted socket
is readable before it has seen any event. A peek after the `ClientHello` works.

## A closed peer port

The old home could dial back, but it is gone in a recovery, and a destination that cannot dial cannot ask it. The directory can always
be asked, since the commit needs it. The check is in the core's placement, not in the API, because a refusal there could contradict a move
that has already committed.

## Peer links as built

Only the receiver knows that bytes arrive, because socket buffers accept megabytes. So it repeats `Credit`, at most every 50 ms,
while a frame is arriving in parts or while messages arrive ahead of its `Pong`. *Silence* is time in which a request or a `Ping`
is followed by no byte at all. The last two rows below add 1.25 times the connection's shortest round trip.

| After silence, a relay | Peer with one node | Replicated peer |
|---|---|---|
| sends `Ping` | 2 s | 250 ms |
| dials every node for 3 s with `FailoverHello`, and keeps the connection unless another node accepts | | 1 s, doubled after each false alarm |
| closes the connection | 8 s | 8 s, or when that dial fails |

A link that carries over 16 kbit/s is also pinged every 250 ms, which measures its queues in both directions. Three times the longest
recent ping, or the age of an unanswered one, is the link's *transit time*, up to 30 minutes. The timeouts of deliveries, pulls, exports
and key queries add it, so nothing is repeated while it is on its way. The 20 s limit on a [fence](../docs/protocol.md) does not.

Unanswered requests are repeated on each new connection. Otherwise a delivery is repeated only if the peer has answered a later one, after 10 s, the transit time and twice the longest
recent reply time. A peer that answers nothing gets one flow again every 10 s, and all after two minutes.

After a failed attempt the delay doubles from 100 ms to 10 s, with jitter. The peer's connection or the
operator ends it. A decommissioned peer is not dialed for its receipt. An idle link carries no frames and closes after 10 minutes.
