# H31: a mass reconnection or a restart's backlog delays a relay's own users

**Found by** users' reports, with the workloads `overload/mass_reconnect` and `overload/restart_with_backlog`.

**Check.** Each ran once, unchanged, with a development build and a load average of 70 to 90 on 32 cores. The latencies are therefore no benchmark.

| | `mass_reconnect` | `restart_with_backlog` |
|---|---|---|
| Messages scheduled, saved and received | 279,509 each | 300,528 each |
| Violated invariants, expired messages | 0 | 0 |
| Queues empty after the load's end | 20 s | 11 s |
| Largest relay's peak memory | 357 MiB | 238 MiB |
| Failed criteria, p99 | Delivery 66 s and 38 s; limit 0.2 s | Saves 1.2 s and 20 s; limits 1 s and 5 s |

**Result.** Neither run shows a request that never ends, a user who gets nothing, or a loss. Both still miss their latency limits by far, which no document promises. Nothing was changed:
it is a matter of speed. Admission of handshakes by the length of the partition's queue is [still untried](../../reconnect-storms.md).
