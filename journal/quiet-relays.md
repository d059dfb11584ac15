# One thread for a quiet relay

Problem: on a work-stealing runtime, each event of a quiet relay wakes several threads. Earlier prototypes saved 26 to 42% of the CPU time
by using one.

| Option | Result |
|---|---|
| Block all workers but one inside tasks | The prototype's way. It depends on tokio's LIFO slot and deferred wakers, and its first version hung |
| Choose the runtime at start | A relay's load changes during the day |
| Two runtimes, with every socket on the single-threaded one | Not built: under load, each event would cross threads through the injection queue |
| **Two runtimes; tasks and their sockets move** | Uses only `spawn`, `from_std` and stable metrics |

A task checks one flag when it is woken, and spawns its future on the other runtime if that is selected. Idle connections therefore cost
nothing at a switch. A socket registers a duplicate of its descriptor with the runtime that polls it. The pool is selected after 100 ms
above 70% of one thread, and left after 2 s below 40%. Time in a blocking read counts as load. Listeners, the lease and the mirror link
stay on the main thread, where they wait behind no partition.

`comparison/quiet.toml` (four cores, mirrors on), both variants at the same time:

| | CPU-µs per message | Peak MiB of relay 0 | p99 ms |
|---|---|---|---|
| Pool only | 1,398, 1,521, 1,503 | 82, 91, 96 | 32, 18, 20 |
| One thread | 1,257, 1,363, 1,316 | 77, 68, 67 | 40, 20, 23 |

That is 10 to 12%, less than the prototypes. They had 12 and 30 cores and no mirrors; here the log and the mirror host take over a third of
the time. The machine also had a load average of 60 on 32 cores, so a woken thread rarely found an idle core.

## Ticks in step with the groups

At full size the 350 smallest relays used 69% of the CPU time. One such relay (7 cores, 4,600 devices, 114 messages/s each way) woke its loop 580 times a second.
The loop had 70% of the time, and half of that was user code, six times what the same messages cost in a warm batch. The profile was flat.

Under concurrent load a commit waits for the next group anyway. So the loop now sleeps until that is due, reads all sockets, and starts the group at the end of its tick.

| Option | Finding |
|---|---|
| A fixed tick of 16 ms | Not built. It would slow a lone client tenfold, and its phase would drift against the groups', which adds up to 16 ms. |
| Wake shortly before the group's deadline | Not built. A tick that overruns misses its group, which is common with stolen time. |
| No group starts during a tick | Dropped before its first run: with continuous ticks on one core, the log's thread would rarely get a turn. |
| **A tick only withholds the log's wake-up, and the store predicts the next group** | Built. Without concurrent load nothing waits, and for 50 ms after an immediate commit the interval is 4 ms. |

Ten four-core relays that mirror each other, each with 114 messages/s each way and 1,600 devices. One run each, at the same time on separate cores of a quiet machine:

| | Cores of each | Wake-ups a second: loop; Tokio; log | ms/s of those | p50 / p99, ms |
|---|---|---|---|---|
| Before | 0.114 | 408; 224; 256 | 50; 18; 11 | 17.7 / 34 |
| In step | 0.099 | 191; 215; 229 | 41; 18; 10 | 19.5 / 55 |

That is 13%, where the guess was 30%. The p99 probably belongs to messages that need a lookup or a tag key, whose answer now waits for a tick too.
The relay still makes about 20 system calls for each exchange, half of them socket reads and writes of the loop. What remains follows the 60 groups a second: the log, both ends of the mirror's link and the release wake about ten times for each. Fewer groups would exceed the 25 ms of the median.

## Packets of a relay with many peers

The same relay with 39 peers, on loopback, in TCP segments a second:

| | Data out | Data in | Bare ACKs out | Bare ACKs in |
|---|---|---|---|---|
| 4,578 devices, of which 106 ping | 309 | 226 | 79 | 309 |
| Peers and the directory | 258 | 286 | 156 | 175 |
| Its mirror, and a copy that it holds | 88 | 87 | 16 | 1 |

That is 8.7 for each message in or out. The target of 6 is below what this protocol can reach when messages do not share a link's writes. A delivery, its verdict and the verdict's ACK are 3. A submit, its answer, its outcome
and their ACKs are 5, and a push with its acknowledgement 4 for each online device, which averaged 2.7 after sharing. The mirror adds 0.8 and pings 1.4. A delivery's ACK already travels with its verdict in three of four cases, so
`TCP_QUICKACK` would save under 0.2, and was not built. The rest needs outcomes only on request, or pings that are rarer than the 60 s of common proxies allow.
