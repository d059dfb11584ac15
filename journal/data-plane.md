# Where a message's time goes

The results against `ae6e30d` are in [steady state and peak rate](../docs/performance/steady-state.md). These are the mean phases of a request in
`steady_state.toml` at `9e6b0ad7`, in ms, from the relay's histograms. End to end, p50 and p99 were 12.8 and 26.7 ms.

| | Queue | Handle | Commit | Release | Write |
|---|---|---|---|---|---|
| Submit | 0.19 | 0.62 | 3.86 | 0.30 | 0.42 |
| Delivery | 1.23 | 0.64 | 3.82 | 0.29 | 0.23 |

The two commits are over half of the latency. In an earlier run, alone, the machine was 85% idle: 9% nodes, 3% other processes, 1.6% interrupts and 1.2% disk wait.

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

## Without profile-guided optimization: 1.7 times, and what stands in the way

Each row is the mean of six runs of 3 s, after 2.8 s of warm-up, in turn with the other rows of its group on a quiet 32-core machine. Single runs of one build differ by up to 30%, so a difference below 3% shows nothing.

| Build | Messages/s | Per CPU-second | Kept |
|---|---|---|---|
| `ae6e30d` | 39,500 | 5,940 | |
| `d2301b56` | 66,100 | 10,920 | |
| Also the changes of the next table | 68,700 | 11,490 | Yes |
| Also a last-in, first-out cache of small blocks for each thread, before mimalloc | 71,400 | 11,780 | No: an `unsafe` allocator for 3% |
| That cache, and mimalloc never purges | 70,700 | 12,010 | No |
| That cache, and groups from 256 KiB | 68,900 | 11,590 | No |
| *Second group:* the kept changes, one receive buffer for each loop, and huge pages only while busy | 70,600 | 11,740 | Yes |
| A saturated tick reads at most 32 sockets, and does not wait if more are ready; at most 80 | 71,200; 71,100 | 11,760; 11,830 | No |
| At most 56, with the cache of blocks | 71,500 | 11,960 | No |

The guess behind the last two rows was that senders gather in a few large batches, so that a loop idles while all of them wait for one commit. It was wrong. The earlier loss of a fifth with 48 sockets did not recur, so it probably came from the wait after a full tick.

The kept changes gained 4% of the rate and 5% for each CPU-second together. Each is below the noise, so only its share of the senders' relay beforehand is known, which bounds its gain.

| Change | Share before, % |
|---|---|
| The write buffer's own index, whose slot and row a batch prefetches in two passes. hashbrown exposes no address to prefetch | 3.2 |
| A cached table tries its last row first, and compares tags in vectors | 1.1 |
| Ids are hashed as two words, sessions without SipHash, and a written key once | 1.5 |
| The lease, the receipt and the leader are read without writing to a shared cache line | 1.2 |
| A link's batch has its capacity at once; sessions are prefetched | About 1 |

**What remains** is flat. These are shares of the senders' relay before those changes, from call stacks on a busy machine. Twice the rate in each round needs about a fifth less, or more than all handlers cost.

| Part | % | What would reduce it |
|---|---|---|
| The kernel's send, receive and `epoll`, once each for a message | 22 | Nothing while a sender waits for each answer. On loopback, the send includes the driver's receive path |
| Mirror host, mirror link, log and checkpoints | 17 | Larger groups, which lengthen the cycle by as much |
| Handlers and their prefetches | 19 | Fewer than 10 row writes |
| The write buffer; encoding the commit | 8; 4 | Outbox and queue rows that never enter it |
| Peer link; release; decoding requests | 6; 4; 5 | Inputs, outputs and frames below their 500 bytes |
| Device TLS; digest and tag | 4; 2 | A record layer without rustls's copies |

The minimal prototype with the same job is 3.0 times `ae6e30d`, so the relay is 1.6 times that floor's CPU time. Fat LTO [gained 3%](release-comparisons.md) for 2.6 times the build time, and stays off.

Three nodes of 2 cores hold 18,000 messages/s each way, against 13,000 to 14,000. They were not profiled again; [earlier](large-relay-disk.md), the event loops took 70 of the leader's 95 µs, so the same flat profile applies. All nine nodes share one disk,
and one run held 22,000 after failing at 16,000, so the disk probably decides a step too.
