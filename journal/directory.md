# The directory

Figures are from `directory_load` on an 8-core machine unless stated; see `docs/performance/directory.md`.

## One writer, signatures outside it

The federation writes under 100 routes a second, but a benchmark registers millions of accounts through the real path. A
registration is one signature check and one signature, so a writer that did both would be limited to one core of
cryptography. Sharding the writer would have split the feed's sequence and the claim notices. Instead each request is
verified *and its route signed* before it reaches the writer; a signature whose condition fails is dropped. The first
version reached 78,000 registrations a second, against a need of 30,000, so sharding was never built.

## Congestion collapse

That benchmark hid a failure, because its requests are large and few. The first run of `shutdown.toml`, with 400 relays
on 8 cores (load average 147), logged 48,717 directory timeouts, at a steady 6,300 every 10 s: 400 relays times 16
concurrent requests, so every request timed out, without any election. Each small request held one of 8 permits through
two thread switches, then took a blocking thread to wait for the writer's mutex. Once the queue was longer than the 10 s
timeout, the node worked only for callers that had gone.

Four changes were made together, so their separate gains are not known: one writer thread with a queue, requests of up
to 32 items handled in place, the client dropping calls that timed out before they were sent, and 4 instead of 16
concurrent batches per relay. `directory_load` rose from 78,000 (one run) to 92,000 to 110,000 registrations a second.
On the same overloaded machine the drain then advanced steadily, at 120 accounts a second.

## Failover without timeouts

A paused leader closes no connection. A timeout short enough for the 3 s target would also fire on a busy leader and
repeat its work. The client instead asks every node for its status while a call is slow, and repeats the call only when
one names a newer leader. A pause (1.16 s) costs no more than a kill (1.30 s).

Ranking replicas by round trip alone would pin a relay to a nearby replica that has lost the leader, and its routes would
stay stale. The status carries the feed's sequence number, and a node that lags is ranked last.

## The feed carries versions and is polled

At 2,000 moves a second, pushing signed routes (about 200 bytes) to 400 relays is 160 MB/s; (account, version) is 27 MB/s.
Both figures are computed. A poll each second makes the request rate independent of the move rate and needs no state per
subscriber. `drain.md` has what it saves.

## Admission

An admitted relay can create any number of accounts at 280 bytes each, so `open_admission` is off. It saves one command
per relay in `vireo dev`, tests and private networks.

## Whose member list a client uses

A client took the members from any ready node whose term was not below the known leader's, and from any ready node at all
after a call to the leader had failed. During an election, a removed node that still ran could thus replace every current
address with obsolete ones, which the relay then stored. Remembering the highest term was rejected, because a forced
bootstrap can lower the term. The list now comes from the last node that answered as the leader, which needs a quorum.
This was found by review, not in a run.
