# Windows, overload and memory in the relay's runtime

Unless stated, each figure is one run on a 32-core machine with a load average of 50 to 140.

## One flow across 300 ms

`distant_flow.toml` keeps about 6 MiB in flight, which is all that backlog may use of an 8 MiB window.

| Maximum window | Rate | p50 / p99 delay |
|---|---|---|
| 8 MiB | 10,000/s | 180 / 418 ms |
| 8 MiB | 20,000/s | 1,781 / 3,537 ms |
| 16 MiB | 20,000/s | 620 / 1,314 ms; another run was invalid (driver lag 1.4 s) and fell 29 s behind |
| 16 MiB, idle machine | 20,000/s | 153 / 182 ms |

The window is 16 MiB. 8 MiB was not run on the idle machine, so the arithmetic supports this better than the runs do.

## Refusals under overload

A CPU-starved large relay sent 1,277,328 `overloaded` refusals while it saved 672,639 messages, because a client repeated
its whole window of up to 1,024 submits after each refusal. It now restarts with one and doubles with each round trip. A unit
test covers that; the gain under overload was not measured separately.

## Memory of the median relay

Resident MiB of relay 0 in `small_relay.toml`. The peak is reached during the preload.

| Change | After the warmup | Peak |
|---|---|---|
| None | 122 to 126 | 156 |
| `MIMALLOC_PURGE_DELAY=0` (not kept: its CPU cost at high load is unmeasured) | 111 to 113 | 127 |
| An idle link frees its read buffer | 115 to 118 | 163 |
| The same, with `storage.memory_mib = 8` in place of 32 (not kept) | 108 | 151 |
| Link buffers, and a partition frees its drained queues | 102 to 104; 120 to 125 in a run that stalled | 157; 160 |

The first guess was the storage budget, but removing 24 MiB of it saved only 7. That led to the partitions' ring buffers,
which kept the capacity of the largest burst.

## Where the time goes

`perf` on the large relay, offered 22,500 messages/s each way and short of CPU. The rows overlap.

| Part | Share of CPU |
|---|---|
| State machines with their storage reads (`handle`, `poll`) | 35% |
| Device connections | 22% |
| System calls | 16% |
| Signature checks with hashing | 13.5% |
| Allocation; copying | 8.6%; 9.8% |
| Checkpoints; commit log | 5.1%; 3.6% |

No single cost dominates. On an idle machine the cost per message falls by half from multiplier 0.5 to 1.5, which points
to small batches and thread wake-ups. See [batch-interval.md](batch-interval.md) and [large-relay.md](large-relay.md).

## A quiet one-core relay

The runtime's scheduler and `epoll` were 23% of such a relay's CPU time. 24 relays at 100 messages/s each way, three
alternating runs:

| Design | Messages per CPU-second |
|---|---|
| One worker of the multi-threaded runtime | 1,481, 1,586, 1,639 |
| A partition yields only if it has input, and keeps one timer (no gain, not kept) | 1,379, 1,607, 1,579 |
| That, on the single-threaded runtime (only the runtime is kept) | 1,618, 1,709, 1,706 |

## Credits as built

- **Between peers.** The receiver divides a budget of 16 MiB every 250 ms: three quarters in proportion to each peer's recent
  traffic, in which a live byte counts as 64 of backlog, and one quarter equally among the active peers.
  No window is below 48 KiB. On fewer than four cores, both sizes shrink in proportion.
- **Within a link.** Backlog may fill three quarters of the window, and live traffic may always use a quarter
  beyond it. While both wait for credit, backlog gets a quarter of the bytes. Within each class, the waiting partitions take turns of 256 KiB.
  The receiver handles live deliveries first. Large move chunks have
  their own queue, from which one is written between two writes of other frames, a move's last chunk first.
- **A peer that ignores its credit** is not read while its unprocessed frames exceed twice its granted credit plus 256 KiB.
  The recent deliveries to that peer add up to 4 MiB for their verdicts. A delivery counts until it is durable, and any other frame until it is handled.
- **A peer that stops reading** gets no further deliveries once 2 MiB are unwritten. Other frames are dropped past 8 MiB,
  and move chunks past 64 frames. The messages stay in the outbox on disk.
