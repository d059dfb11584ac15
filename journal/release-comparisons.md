# Whole builds against earlier releases

Most single changes were measured on a loaded machine. These runs had an otherwise idle 32-core AMD EPYC virtual machine, a new one for each group
of runs. The manual has the commands and the remaining figures: [capacity](capacity.md), [mirrors](../docs/performance/mirrors.md),
[Redis](../docs/performance/comparison.md) and [operations](../docs/performance/operations.md).

## The tail at 45,000 messages/s each way

`large_relay_short.toml` at multiplier 2, with defaults. The last row did not alternate with the others, so it does not separate the build from the host.

| Build | p99 ms | Steal, % | Relay 0's cores |
|---|---|---|---|
| `3adfe4f` | 31,300, 26,900, 14,100 | 11, 10, 0 | |
| `43e4ef0`: one signature check fewer, storage changes | 4,567, 278, 154 | 7, 1, 1 | 7.2 |
| `e031cd0`: also the fair queue, commit scheduling, and a mirror that writes once | 704, 83, 74 | 6.5, 0, 0 | 7.0 |
| `e466e2e` | 129, 166, 527 | 0.6, 0.7, 3.2 | 7.1 |

Fat LTO with `codegen-units = 1` on `e031cd0` raised the messages per CPU-second from 5,194, 5,104 and 5,040 to 5,365, 5,206 and 5,194, and the
build time from 142 to 367 s. It was not adopted.

## Capacity

A search takes ten runs for each build, so a ramp on a 4-core relay replaced it. Each cell has the p99 in ms of the step's median second, in three alternating runs.

| Messages/s each way | `9da5c7d` | `8109592`, defaults | `8109592`, mirrors off |
|---|---|---|---|
| 14,000 | 7, 15, 13 | 16, 15, 15 | 12, 13, 13 |
| 24,000 | 29, 84, 50 | 35, 26, 33 | 21, 20, 23 |
| 26,000 | 55, 128, 95 | 39, 30, 91 | 20, 26, 23 |
| 28,000 | 248, 278, 393 | 62, 90, 128 | 20, 24, 25 |
| 30,000 | 96, 1,415, 1,187 | 322, 205, 136 | 27, 35, 40 |
| 32,000 | 165, 1,150, 944 | 189, 167, 245 | 25, 70, 36 |
| 34,000 | | 1,039, 650, 519 | 173, 240, 184 |
| 36,000 | | 1,226, 270, 318 | 55, 147, 259 |
| 38,000 | | 1,044, 254, 407 | 67, 154, 313 |
| 40,000 | | 1,450, 1,016, 1,322 | 268, 1,106, 904 |

The targets were 1.7x with defaults and 2x without mirrors; the medians give 1.08x and 1.23x. A search with full-length runs had given `9da5c7d` only 15,500
on another machine, so use the ramp's ratios rather than its rates. Against Redis without TLS, the rate with mirrors off is 0.54x; the target was 1x.

## What became slower

- CPU per message fell to 0.62x of `3adfe4f` in `comparison/busy.toml` and 0.63x in `comparison/quiet.toml`, but the median delay rose from 4.8 to 8.0 ms and from 2.0 to 5.9 ms.
- Sequential submits of 100 bytes took 4.0 ms over HTTP in three runs of three, and over the WebSocket in one. `9da5c7d` took 0.9 and 0.8 ms on another machine.
  That equals the [interval between groups](commit-scheduling.md), which should not apply to one waiting client. The cause is not confirmed.
- In the shortened `federation.toml`, all nodes took 0.92x the CPU of `3adfe4f`, but the directory took 0.84 to 0.88 cores against 0.54.
  One run of three had a p99 of 254 ms, with 0.2% steal.

## Against `baseline`

From the development of `9da5c7d`: `large_relay.toml` at 45,000 messages/s each way, run alternately, each build with its own driver. That of `baseline` was
kept off the relay's cores with `taskset`, as the current one does itself. CPU time covers all 17 relays.

| Build | Verdict | p50 ms | p99 ms | Messages per CPU-second |
|---|---|---|---|---|
| `baseline` (`4edbc7b`) | fail, fail, fail | 131, 117, 102 | 1,786, 1,718, 6,226 | 4,833, 4,880, 4,869 |
| `b4d9a2a` | pass, pass, fail | 13, 17, 30 | 59, 88, 180 | 4,862, 4,780, 4,674 |

The CPU cost at a fixed rate is equal: a relay with spare time uses it for smaller batches.

## Cost per message

`vireo-bench compare testing/workloads/comparison/NAME.toml --baseline-binary 3adfe4f/vireo`.
Medians of three alternating runs on the [32-core machine](capacity.md), with at most 0.3% CPU steal. An exchange is one message in plus one out.

| `busy.toml`: a 2-core relay at 6,000 messages/s each way | Release `3adfe4f` | `e466e2e` (range) |
|---|---|---|
| The relay's CPU-µs per exchange | 297 | 198 (194 to 206) |
| Its disk bytes | 8,630 | 5,260 (3,910 to 5,310) |
| Its log bytes | Not counted | 2,220 |
| Its bytes of checkpoint parts | 2,830 | 670 (580 to 750) |
| The mirror's CPU-µs per exchange | 47 | 16 (16 to 17) |
| Its disk bytes | 9,440 | 3,000 (2,900 to 3,080) |
| Its peak MiB | 94 | 36 (36 to 42) |
| Delivery p50 / p99 ms | 4.8 / 25 | **8.0** / 20 (p99 19 to 29) |

| `quiet.toml`: six relays at 114 messages/s each | Release `3adfe4f` | `e466e2e` (range) |
|---|---|---|
| CPU-µs per message, all nodes | 1,124 | 710 (705 to 752) |
| Disk bytes | 24,600 | 15,900 (15,800 to 16,200) |
| Log syncs of relays; of mirrors | Not counted; 1.34 | 0.72; 0.71 |
| Delivery p50 / p99 ms | 2.0 / 3.1 | **5.9 / 9.4** |

Commits under concurrent load are 4 ms apart, which saves syncs and adds to the median delay. These stores only grow; a store of steady size
[sends more parts](mirror-partial-parts.md).

## Lost disks at `ae6e30d`

On a busy machine, saves paused for 10 s in `lost_mirror_disk.toml`. The relay served after 22 s in `failures_at_peak.toml`, and after 78 s in `lost_large_disk.toml`.

## A drain with a quarter of the window

`shutdown.toml`, with 200,000 accounts.

| | Target | No fault | Destination killed | Source killed |
|---|---|---|---|---|
| All accounts have left | 180 s | 101 s | 101 s, 105 s | 104 s, 108 s |
| Delivery to a moving account, p99 | 2,000 ms | 23 ms | 17 ms, 28 ms | 1,094 ms, 940 ms |
| Delivery to or from one, maximum | 60 s | 0.8 s | 8.4 s, 10.1 s | 10.3 s, 10.4 s |
| Delivery between other accounts, p99 | 250 ms | 20 ms | 12 ms, 27 ms | 14 ms, 34 ms |
| Redirects of one message per move, maximum | 1 | 1 | 1, 1 | 1, 1 |
| Redirects followed, in total | | | 976, 966 | 341, 324 |
| Verdict | | pass | pass, pass | pass, pass |

- Each figure is one run. The first of a pair is commit `31a53ab`; the second is `93c0611`, which has a quarter of the
  drain's window. The first column is `202c59b`.

## A relay with days of state

`aged_relay.toml` before `ae6e30d`, on 8-core machines. *Capacity* is the highest step in whose median second the p99
latency was within 100 ms; the step after 8,000 is 10,000. The audit gets the status of about 5,000 old keys.

These rows lower the two counts of `[aging]` to fit 24 GB of disk, and start with a warm page cache. Each is one run, with an
empty-state run on the same machine in parentheses.

| Keys | Flows | Disk | Capacity | CPU µs per exchange, at 10,000/s | Resident MiB at start / peak | Move, p50 ms |
|---|---|---|---|---|---|---|
| 50 million | 10 million | 3.3 GB | 8,000 (8,000) | 197 (192) | 140 / 686 (117 / 625) | 33 (22) |
| 300 million | 60 million | 17.4 GB | 8,000 (8,000) | 189 (187) | 315 / 816 (117 / 629) | 35 (43) |
| The same | | | 6,000 (8,000) | 177 (188) | 327 / 866 (118 / 606) | 38 (13) |

- A key takes **35.6 bytes** of disk at 600 keys per account, and 37.4 at 100. A flow takes 107 bytes of disk. The growth in
  memory matches the 3.4 bytes of index and filter per flow.
- A moved account carries its own 120 to 720 records. Its move takes about as long on a store five times as large.
- 20 GiB of each machine's memory were occupied by a tmpfs file, which left 12 GiB for all eight nodes, the driver and the
  page cache. The relay's own page cache was not capped at 8 GiB.
- The records are loaded in key order and a run lasts three minutes, so compaction into the deepest level is not in its
  steady state. A long-running relay spends more CPU and disk bandwidth on it.

## NATS JetStream

These figures are from release `9da5c7d`, which had no mirrors.
The trials vary the stream count and atomic batch publishing. NATS 2.15.1, on a 32-core AMD EPYC
virtual machine; the median run, with the range of all three:

| System | fsync before acknowledgement | Messages/s | Messages per CPU-second | p50 / p99 ms |
|---|---|---|---|---|
| Vireo | yes | **45,300** (40,400 to 47,100) | **7,300** (6,780 to 7,720) | 26 / 68 |
| NATS, `sync_interval: always`, 64 streams | yes | 13,500 (13,200 to 14,900) | 2,690 (2,670 to 3,090) | 289 / 375 |
| NATS, default sync, 4 streams | no | 112,400 (106,300 to 112,800) | 16,500 (15,300 to 16,500) | 12 / 32 |

At equal durability Vireo carries **3.4 times** the messages, and **2.7 times** as many per CPU-second. Its worst run
against the best of NATS gives 2.7 and 2.2. Batch publishing made NATS slower. Without fsync, NATS is 2.5 times as fast as Vireo.

Vireo uses TLS, one connection for each account and a signature check on each relay, and its CPU time includes
the directory. NATS has no TLS and no signatures, and one connection and consumer for each stream. Neither
system's recipients acknowledge. The latencies are those of saturation.
