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
