# Whole builds against earlier releases

Most single changes were measured on a loaded machine. These runs had an otherwise idle 32-core AMD EPYC virtual machine, a new one for each group
of runs. The manual has the commands and the remaining figures: [capacity](../docs/performance/capacity.md), [mirrors](../docs/performance/mirrors.md#cost-per-message),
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
