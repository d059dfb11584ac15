# Device connections on slow links

## Problem

Every request had 10 s. At 128 kbit/s a 240 kB message takes 15 s, so it was uploaded again without end. The submit
window was 4 MiB in call order, so at 2 Mbit/s a text waited 34 s behind a backlog for another contact.

## Timeouts

| Option | Finding |
|---|---|
| A completed write counts as progress | Rejected without building: a socket buffer or a proxy takes the whole message at once. |
| A timeout from the message's size and a minimum rate | Rejected without building: a dead connection would take a minute to notice. |
| The relay sends an empty pong while a frame is incomplete | Chosen. RFC 6455 allows it, so other clients need no change. It observes bytes below TLS, because one record takes 4 s at 32 kbit/s. |

The answer to a ping is not progress, because a leader without a quorum sends it too. A browser cannot report a
download's progress, so the relay instead extends its ping's deadline by the time that the earlier output takes at 32 kbit/s.

The session's tests passed while two commands still could not work: `send` of 240 kB takes 62 s at 32 kbit/s, and
`account create` takes 34 s at a round trip of 2 s, both above the default of 30 s. Registration opens three connections
in sequence; reusing one would save about a third of its time and was not built.

## Fairness

Recipients take turns, and one with under 16 KiB outstanding goes first. That helps only if the buffers on the path are
short, so the backlog's window follows the measured delivery rate. A second connection for large messages was not
built: it would double the relay's connections, and both would share the bottleneck's queue. So a text still waits for
the one message in transmission, which is a minute at 32 kbit/s.

Ten texts during a backlog of 20 MB, at 2 Mbit/s and 50 ms (`slow_links`, one run each):

| Rate sample | Slowest text | Backlog (81 s at the link's rate) |
|---|---|---|
| Bytes answered during a request, over its latency | 3.18 s | 86.2 s |
| The same bytes, over the time since the answer before it | 0.77 s | 86.7 s |

The first was a mistake that the simulated link did not show, because its texts started only when an answer arrived. A
text that is sent near the end of a large message counted all of that message's bytes.

## The relay's time

The session stored the difference between `Hello`'s time and the wall clock when it processed `Hello`. Every delay
made keys older and expiry early, and a later step of the wall clock moved keys by the whole step. The midpoint of the round
trip, as in NTP, can still be early. Counting from the request on a clock that includes suspend is never early, and a
lead of one round trip is far below the 5 minutes that a relay accepts.

A message that is already encrypted under a future key cannot get another, because the key is its associated data. It is
reported as failed. Holding it until its time would block its recipient for as long as the clock had been wrong.
