# Where a message's time goes

The results against `ae6e30d` are in [steady state and peak rate](../docs/performance/steady-state.md). These are the mean phases of a request in
`steady_state.toml`, in ms, from the relay's histograms. End to end, p50, p90 and p99 were 11.9, 16.8 and 21.4 ms.

| | Queue | Handle | Commit | Release | Write |
|---|---|---|---|---|---|
| Submit | 0.16 | 0.45 | 3.35 | 0.18 | 0.38 |
| Delivery | 1.16 | 0.46 | 3.35 | 0.17 | 0.19 |

The two commits are over half of the latency. The machine was 85% idle: 9% nodes, 3% other processes, 1.6% interrupts and 1.2% disk wait.

## What each step gained

| Step | Result |
|---|---|
| Write-back store and account cache, under the existing handlers | 1.1 times in `vireo-compare` |
| Event loops | 1.25 times on a busy relay; p50 rose from 8 to 13 ms |
| First design of MAC tags | Fell to 35,000 messages/s in `vireo-compare`, and was replaced |
| Commit `dc592542` | 52,000 messages/s |
| Commit `734e60f8` | 61,000 messages/s |

The gain of the tags alone was not measured.

## What limits the peak rate

Not known. CPU time per message has halved, but only about five of eight cores are busy, and a window of 16 messages for each sender gives the same
62,000 messages/s as one of 4. So some stage is serial. Two untested candidates: the single link between the two relays runs on one event loop,
and one account gets a share of 128 flows.
