# An event loop for each partition

Problem: each message passed through a socket task, a channel, the partition's task, a second channel and another socket task, with a
`Notify`, a `select!` and often a timer at each step. A prototype of the whole relay priced Tokio's tasks and channels at 13 to 19 µs for each
exchange, on a base of 69, and a tick inside Tokio had gained nothing.

## Design

Each partition has a loop, and under load a thread with its own `epoll` instance. A task is a state machine with one `poll` function. A tick runs the ready tasks
in five stages: release, link reads, devices, link writes, batch. Tokio keeps the handshakes, HTTP, the directory and the mirrors.

| Question | Options | Choice |
|---|---|---|
| Who owns a session's queue? | The loop alone; or a lock, as before | The lock. It is uncontended, and key queries, placements and the end of a term still answer from other threads |
| How is a task woken? | Indexes in thread-local lists; or `std::task::Waker` | The waker. Tickets, cold loads and the login are then polled as the futures that they already are. Waking a running loop pushes an index |
| Who writes a link? | The loop that reads it; or any | Any. With one owner, each frame of another partition would cost a wake-up or wait for a tick. All loops release when a group is durable and write links last, so one write usually has the frames of all |
| The link to the relay itself | A pipe and the codec, as before; or none | Frames are handled as they are, within the same credits |
| When is the next tick? | Fixed; above a measured load; or in proportion to the last batch | 250 µs for each input but the first, up to 4 ms. That has no mode and no state, and is zero for a quiet relay and for a lone client |
| A read that blocks | | A batch ends after 20 ms and keeps its other inputs. Cold keyspaces already load on other threads |

The loops lose work stealing. A saturated partition now also delays its own devices' pings, and the links that its loop reads, by one batch.

## The tick

`comparison/busy.toml` on a quiet 32-core machine, alternating runs. Messages per CPU-second of all processes, with p50 / p99 in ms. The starred runs had
contention on the host.

| Build | Run 1 | Run 2 | Run 3 | Gain of the means |
|---|---|---|---|---|
| Tokio tasks (c9feaa89) | 3,701 (9.0 / 19) | 4,245 (7.5 / 17) | 4,044 (8.2 / 17) | |
| Loops, no tick | 4,116 (8.3 / 18) | 4,522 (7.4 / 16) | 3,883* (8.7 / 21) | 1.04 |
| Up to 2 ms | 4,288 (11.2 / 23) | 4,931 (10.6 / 19) | 3,836* (13 / 29) | 1.09 |
| **Up to 4 ms** | 4,864 (13.0 / 24) | 5,027 (13.4 / 23) | 5,040 (13.1 / 23) | **1.25** |

The expectation was that the loop would gain most and the tick little. It is the reverse: the tick gains 1.19, for 5 ms of median delay. The relays' cores fell from
2.82 to 2.21. Runs on a machine with a load average of 70 showed no order among these builds, because preemption makes batches of any size.

A batch had about 40 inputs there. Assuming that its fixed cost is that of about 8 inputs, a larger one gains little, and in a closed loop such as `vireo-compare` a
wait costs throughput. So the wait ends at 64 inputs. That limit is not measured by itself.

## The quiet relay paid for the threads

In `comparison/quiet.toml` (four cores for each relay), the first version used 0.66, 0.56 and 0.85* cores against 0.54, 0.56 and 0.62, and the median relay
100 MiB against 78. The guess that an event wakes only one loop was wrong: a frame from a peer wakes the link's loop and then the account's, and a
group wakes each loop that has a commit in it. All loops therefore share a thread below 0.6 cores, as the Tokio tasks did. A task changes threads at its next poll.
With that and the changes below (dc592542), the six relays used 0.52, 0.53 and 0.56 cores, and the median one 85, 82 and 89 MiB. Those runs did not alternate with the earlier ones.

A quiet one-core relay (114 messages/s each way, 1,500 devices) woke its loop 290 times a second, its log 340 times, its Tokio thread 250 times and its mirror host 170 times.
The loop had 49% of the CPU time, and the rest went to 90 groups and 45 syncs for other relays each second. Every function ran on cold caches, so the cost follows the wake-ups.
Devices' timers now have a slack of 100 ms, so that the end of a notification delay shares another wake-up. [Small groups wait longer](commit-scheduling.md#small-groups-wait-longer) since.

## Smaller changes

From a profile of `vireo-compare`. None is measured by itself. Together with the limit of 64 inputs and the cipher suite, they raised it from 35,700, 35,100 and
35,800 messages/s (73495560) to 53,200, 51,900 and 50,500 (dc592542), in separate runs that also differ by changes to the store, the core and the link frames. ae6e30d has about 42,000.

- Two histograms, the rule counters, the table of peers and a link's permits were written by all loops for each message. They are now sharded, or updated once for each batch.
- An entry is encoded straight into the session's queue, and a single TLS record is written with `send`.
- A peer's request for a tag key took a key agreement on the loop that read the link, ahead of its deliveries. With a request for each new recipient, `vireo-compare` fell
  from 42,000 to 35,000 messages/s and its median delay rose from 34 to 110 ms. No message waited for credit, and the peer had issued 12 keys for each device, so that is the likely cause. The agreement now runs on Tokio's threads.

What remains of the runtime in that profile, as shares of the two relays' time without signature checks: writes to devices 13%, reads from them 3%, TLS 5%, the release 5%, links 5%.
The writes are the kernel's TCP path, once for the answer to a submit and once for the push.

## A login

825 logins a second on one core, as shares of the relay's time, of which logins took about three quarters. The machine was shared, and one login cost about 700 µs.

| Part | Share |
|---|---|
| X25519; the certificate's signature; the login's signature | 10%; 2%; 4% |
| The rest of the TLS handshake, mostly the SHA-384 key schedule and two tickets | 13% |
| Writes: the handshake, the tickets, `101`, then `Hello`, the login's answer and the entries | 12% |
| Accepting, registering and closing sockets | 9% |
| hyper and axum | 6% |

The profile is flat. TLS now prefers AES-128 with SHA-256, sockets inherit their options from the listener, and an accepted socket is no longer registered twice.
Resumption saves only the certificate's signature, and its keys already outlast a restart.

The tickets, `101` and `Hello` now share one write, of which a login had six; each had about 2% of the profile, and the gain was not measured by itself. On a quiet machine one core then
admitted 1,330 devices a second beside 900 messages/s each way, which is about 550 µs each. Elliptic curves have a fifth of the time, and 2,500 a second allow 300 µs in all. That needs
a resumption without a key exchange, which rustls lacks, and a path that bypasses Tokio and hyper.

## Packets

One relay with 12,000 devices, three peers and 200 messages/s each way, captured for 15 s on its link with a 1,500-byte MTU. Packets for each message in or out:

| | Device data | Device ACKs | Peers and mirrors | Total |
|---|---|---|---|---|
| 171 groups/s | 2.95 | 2.32 | 5.0 | 10.3 |
| 75 groups/s, once small groups wait longer | 2.91 | 2.36 | 4.2 | 9.5 |

The devices alone take 5.3, of which pings, their pongs and the ACKs of those are about 1.5, so 6 in all needs rarer pings. Letting a verdict wait for the next delivery to its peer would save an estimated 0.7,
but the recipient's home does not know whether the sender waits for it. At the peak rate, all nodes together use 3.0 packets a message on loopback.

## The loop as built

Accounts fall into 16 slots by their id. A node runs one *partition* for each core, rounded up to a power of two and at most 16. Each
is the only writer of its slots, and has a thread whose event loop also serves the WebSockets of its accounts and reads some of the peer links.
Each *tick* of the loop has four steps:

1. Release the outputs, in order, of the commits that are durable on the disk and a mirror, or on a Raft quorum.
2. Read and write the sockets. A socket gets one write for all of its frames, and a frame from a peer goes to its account's partition.
3. Check the [tags](../docs/protocol.md#tags) of the waiting inputs, verify the other signatures in one batch, and run the core's handlers, which read and write an ordered key-value view and return outputs.
   After 20 ms, as when reads wait for the disk, the rest is left for the next tick.
4. Hand the writes to the group commit, which all partitions share. The loop does not wait for it.

A tick starts as soon as there is work, but above 4,000 inputs a second for each partition it waits up to 4 ms for 64 inputs. Loops that share a thread under concurrent
load wait until the next commit group is due, for up to 16 ms. Only a release and its writes run meanwhile.

Accounts take turns in a partition's queues of requests, of deliveries and verdicts, and of backlog. Other requests overtake other accounts' submits. A submit gets `overloaded` once submits
have waited 2 s, or occupy 6 MiB for its account or 24 MiB for the partition. From then on, until the queue is short again, the partition
admits the submits that have waited longest since their device's first refusal, up to 5 a second for each device, and tells the others when to return.

All loops share one thread until it is 60% busy for 100 ms, and again after 2 s below 0.3 cores. Loops that are 70% busy wait a quarter as long for a tick, and each
keeps to one core if the process has exactly one for each. The threads of the log, the mirrors and Raft ask Linux for short time slices, so that they preempt the loops.
Handshakes, HTTP requests and the directory client share one further thread until it is 70% busy for 100 ms. They then move to a pool with one thread for each core,
and return after 2 s below 0.4 cores.

| A batch that | Commits |
|---|---|
| Answers a request other than a submit, or serves a device that has had a submit answered in the last 50 ms | At once; under concurrent load, 4 ms after the previous group |
| Saves, transmits or pushes any other message | The same, but 16 ms while the group has less than 8 KiB |
| Records an outcome that a device waits for | At once; under concurrent load, within 20 ms |
| Records an acknowledgement that a device waits for | Within 50 ms |
| Appends for accounts without a session, or records other outcomes and acknowledgements | Within 250 ms, on each of the two homes |

Batches grow with load, so the cost per message falls as a relay gets busier. Raft replicates write
batches, not commands, so only the leader runs the handlers. A failed fsync stops the
node. A handler that reads damaged data has no effect and answers `data_damaged`.
