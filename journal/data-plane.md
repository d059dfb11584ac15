# Where a message's time goes

The results against `ae6e30d` are in [steady state and peak rate](../docs/performance/steady-state.md). These are the mean phases of a request in
`steady_state.toml`, in ms, from the relay's histograms. End to end, p50, p90 and p99 were 11.9, 16.8 and 21.4 ms.

| | Queue | Handle | Commit | Release | Write |
|---|---|---|---|---|---|
| Submit | 0.16 | 0.45 | 3.35 | 0.18 | 0.38 |
| Delivery | 1.16 | 0.46 | 3.35 | 0.17 | 0.19 |

The two commits are over half of the latency. The machine was 85% idle: 9% nodes, 3% other processes, 1.6% interrupts and 1.2% disk wait.

Two runs of `e8bda796` had a p99 of 24.2 and 24.5 ms at 5,600 messages/s, and 2,922 and 2,802 messages per CPU-second. `734e60f8` had 22.0 to 22.7 ms and 2,943 to 3,033.
The two were not run alternately, so a regression is possible but not shown.

## What each step gained

| Step | Result |
|---|---|
| Write-back store and account cache, under the existing handlers | 1.1 times in `vireo-compare` |
| Event loops | 1.25 times on a busy relay; p50 rose from 8 to 13 ms |
| First design of MAC tags | Fell to 35,000 messages/s in `vireo-compare`, and was replaced |
| Commit `dc592542` | 52,000 messages/s |
| Commit `734e60f8` | 61,000 messages/s |
| Verdicts leave the read budget once handled | The same rate, and half the p99 |
| Prefetching a batch's accounts and flows, and the next tasks | 64,100 and 54,700 messages/s, against 59,000 and 54,700 without. 10% and 2% more for each CPU-second, so within the noise |
| Two bytes in the tags of a cached table | Not measured by itself; those comparisons had 2.4% of the time |
| Commit `ec7a3a83` | 1.46 to 1.74 times `ae6e30d`. The mirror host's thread took 0.29 cores in one run, against 0.15 before mirrors stored images |

The gain of the tags alone was not measured.

## What limits the peak rate

Only five of eight cores were busy, and a window of 16 messages for each sender gave the rate of one of 4. The time of each thread, from `schedstat`, in
percent of a core at 62,800 messages/s. After the plus is the time in the run queue.

| | Four loops | Log | Mirror link | Mirror host | Checkpoint | Sum |
|---|---|---|---|---|---|---|
| The senders' relay | 271 + 46 | 13 + 26 | 14 + 15 | 13 + 22 | 12 + 7 | 326 |
| The recipients' relay | 124 + 39 | 10 + 14 | 11 + 9 | 17 + 12 | 26 + 5 | 189 |

So the idle cores are mostly the second relay's: a submit and its verdict cost 52 µs, and a delivery 30. The first conclusion was that nothing is serial. That was
wrong too. The phases added up to 17 ms and the median delay was 34 to 55, and `ss` showed 400 to 600 KB of verdicts waiting in the first relay's socket.

**A verdict held the link's read budget until its commit.** It counted with the 544 bytes of an input, against 352 KiB, so about 660 were in progress. At 10 ms each, that is
the measured rate. `Credit` frames waited behind them. A frame without credit now counts only until it is handled, and a link's recent deliveries add to the budget.
That halved p99, from 90 to 113 ms to 46 to 49, and made the window irrelevant. It did not raise the rate, because the CPU's limit is at the same level.

| Tried, in single runs, beside 56,000 to 63,000 | Messages/s | Conclusion |
|---|---|---|
| Stores in memory | 63,100 | Not the disk |
| Before the fix, the driver on other cores; with 10 threads | 57,800; 56,700 | No gain |
| Groups every 1 ms; every 2 ms | 50,200; 55,200 | A commit gets shorter by less than its groups cost |
| Ticks that end at 8, 24 or 128 inputs | 54,200; 57,700; 53,800 | No gain |
| Scheduler slices of 100 µs for the log and mirror threads | 58,600; 58,500 | A commit takes 1 ms less, and the loops wait longer |
| Those slices, and each loop pinned to a core | 63,100; 63,900 and 48,600, beside 64,100 and 54,700 | No gain |
| A driver with 12 threads instead of 32 | 66,600 and 59,300, beside 64,100 and 54,700 | The driver's wake-ups cost 4 to 8%. It was left unchanged, so that the figures stay comparable |
| Eight cores for each relay | 78,900; 83,000 after the fix | Even half-idle loops need 12 ms for a sender's cycle |

Two limits remain, and twice the rate of `ae6e30d` needs both to move:

1. **The CPU of the senders' relay.** 83,000 messages/s on 3.8 cores allow 46 µs.
2. **The cycle of a sender.** Each of the 1,024 waits for its answer, so 83,000 messages/s allow 12.3 ms. A cycle takes 17: queue 0.8, handle 1.9, commit 5.4, release 1.0 and write 1.2, and about 7 in the
   driver and in the socket before the next tick. That is why the relay is 85% busy and not 100%.

| Share of the senders' relay | % |
|---|---|
| Device writes; reads and `epoll` | 14; 9 |
| Device TLS, frames, sessions and the release | 13 |
| Submit; verdict; transmission, with their 11 row writes | 12; 11; 7 |
| Tag and queues; encoding the commit | 4; 4 |
| The link | 5 |
| Mirror link; mirror host; log; checkpoints | 5; 4; 4; 4 |

The kernel has 35% and `memmove` 9%. No other function has over 3.3%, and the hottest instructions are loads that miss the cache: a tick moves more than the 512 KiB of a core's L2.
Boxing deliveries would shrink an input only from 544 to 376 bytes, and was not built.

## From 1.6 to 1.9 times

`/proc/stat` showed the four cores of the senders' relay idle for 50 to 60% of one core, while its loops waited in run queues for just as long: the kernel left two loops on one core.
Real-time priority for the log and mirror threads, as an upper bound, cut a commit from 5.0 to 2.8 ms, but left 45% idle. The driver on other cores gained nothing. At most 48 sockets
in a tick lost a fifth, with twice the idle time.

| Change | Its own gain |
|---|---|
| Saturated loops keep to their own cores | Idle time fell from 60 to 34% of a core; 52,700 to 55,800 messages/s. One pair, whose first run also lacked the slices |
| Also a quarter of the wait for a tick, and groups from 64 KiB | Idle 25%, and 58,600 messages/s, in one run. It was built with 128 KiB, because the smaller groups cost the other threads a seventh more |
| Slices of 100 µs for the threads of a commit | Their time in run queues fell by about a quarter. No gain of the rate is shown |
| Transmitting within the submit: 10 row writes instead of 11, and one section less in the log | Expected 3%. The runs with and without it had too much CPU steal to show that |
| One digest instead of two | 1.2% of the profile; not measured otherwise |
| No reference count in each undo record | Not measured |
| All of these, with the other changes up to `e687445b` | 1.63 to 1.86 times `ae6e30d`, from 1.46 to 1.74 on another machine |
| Also [profile-guided optimization](profile-guided-optimization.md) | 1.80 to 1.99 times |

The first version of the transmission ran before the submit's reply. A message that expired at once was then reported as `Expired` and afterwards as `Pending`, which the simulator and three model checks found.

The senders' relay now needs 46 to 51 µs, is 93% busy, and a sender's cycle takes 13 to 15 ms, of which 7 to 9 are in the relay. Before these changes, its largest items were the kernel's send to a device (17%),
the mirror's host and link (13%), and the memtable (7%). About twenty copies of each body make up most of `memmove`, and none has over 0.8%.
Not built: outbox rows that never enter the memtable, which a checkpoint would have to collect from each writer; and a TLS record layer without rustls's copies.

In one run of that build, `limits/active_group.toml` had a p99 of 109 ms at 20 messages/s, down from 139, but 282 ms at 5, up from 103. The median second of that interval had 73 ms, so a few of its
60 messages decide the result. The cause is unknown; a relay's first lookups of 999 routes would fit.
