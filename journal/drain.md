# The drain

Final figures are in `docs/performance/shutdown.md`. Every figure here is one run.

## No stored plan, no refusal message

The drain stores one row and rescans the accounts, so a crash needs no recovery logic. A destination that refuses says
nothing, because an unreachable one must be handled anyway. A timeout alone would fill the window with offers to the
same refusing relay, so three timeouts in a row limit a destination to one offer at a time.

## Least loaded destination, then batches

The first scheduler gave each account to its least loaded destination. That is the worst order for group commit: 2,000
moves a second over 399 relays arrive one by one, and each pays for its own fsyncs and directory requests.

On 32 cores all accounts left in 117 s and about 110 s with no violation, but both runs failed on latency: moving p99 3.5 s
and 14.8 s, maximum 82 s and 124 s, bystander p99 8.5 s and 39 s. The first guess was the directory. The second run's logs
showed otherwise: the median stayed near 5 ms, I/O wait was 20%, and a few relays (three lease timeouts, 840 connection
timeouts) answered nothing until after the drain. The second guess, a storage lock held across fsyncs, did not
reproduce on another machine. Work on `federation.toml` then found that one core takes all disk interrupts, and that the
test bed pinned about 12 one-core relays to it. That fits these runs, but was not confirmed on them.

The scheduler now follows each offer with every queued account that names the same destination, up to an imbalance of 16.

| 50,000 accounts, 400 relays, 8 cores, 500 messages/s | One by one | Batches |
|---|---|---|
| Drain time | 60 s | 36 s |
| Relay cores, averaged over the run | 4.42 | 3.19 |
| Moving p99 / bystander p99 | 278 / 188 ms | 123 / 61 ms |

The second binary also had half an hour of other changes, such as faster TLS handshakes, so the gain is not the batching's
alone. With batches and those changes, the full run passed: relay cores fell from 10.5 to 7.8, I/O wait to about 10%, and
no relay logged a timeout.

## The change feed

The feed trades lookups for redirects. At 1,000 messages/s, the run with `peers.ignore_change_feed` made 77,000 lookups and
followed 3,540 redirects; the run with the feed (and a killed destination) made 707,000 and followed 144. Most refreshed
routes are not used again within the run, and on a saturated machine the drain was faster without the feed (143 s against
179 s). It stays on because it also carries descriptors and revocations, and because a sender with a stale route to a
destroyed relay needs a failed connection before it looks the route up.

## Eight cores

At 5,000 messages/s, 400 relays overload 8 cores before the drain starts (p50 over 1 s). The unbatched drain then moved
120 accounts a second, and the relay was destroyed with 178,000 accounts on it. The first such run also exposed the
congestion collapse in `directory.md`.

## The killed source was not the problem

Two runs with the source killed looked like a defect in resuming: on 8 cores only 92,000 accounts had moved after 180 s, and
on 32 cores the audit had not ended after two minutes. At a tenth of the size (20,000 accounts, 40 relays, 500 messages/s),
the drain was back at its rate 2 s after the restart, so that guess was wrong. There were two other causes.

**The audit.** A device whose home is destroyed waits 0.5 to 1 s before it asks the directory, and the audit ran 1,024
sessions at once over all shards: 200,000 × 0.75 s / 1,024 = 146 s, with or without a kill. With 768 sessions a shard it takes
24 to 29 s. Looking the routes up in bulk would be faster still, but would no longer test that each device finds its home.

**The window.** With 50 ms added to every relay's fsync, the drain moved about 560 accounts a second while the source used half
a core. A move then takes 0.9 s, and 8 partitions allowed 512 at once. That is the rate of the failed run (511 a second),
whose machine was saturated: median delivery 80 ms, bystander p99 3.5 s. That run was not repeated, so this is an inference.

A partition now moves up to 256 accounts at once. Each export keeps a chunk of up to 512 KiB, so the window is also bounded
in bytes, which leaves large accounts at 64. A tenth of the size, no kill, on an otherwise idle machine:

| | Window | Drain time | Moving p99 | Bystander p99 |
|---|---|---|---|---|
| 50 ms per fsync | 64 | 34 s | 242 ms | 205 ms |
| | 256 | 20 s | 268 ms | 207 ms |
| Everything on 2 cores | 64 | 27 s | 109 ms | 37 ms |
| | 256 | 22 s | 275 ms | 147 ms |

The gain is less than fourfold; 39 destinations take at most 1,248 moves at once. On a saturated machine the larger window
costs latency (the last row includes a driver lag of 28 ms). It was kept because an account that misses the shutdown loses
its mail, while `--rate` can trade time for latency. On 32 cores both windows pass both kill variants.

## Counting redirects per message

A check inside the sender's routing state would repeat the comparison that it is meant to test. The relay therefore counts
followed redirects by message and route version in a cache of its own, and exports the maximum. To see it fail, a build was
changed to not cache a redirect's route and to store the new destination only half of the time. On `small/shutdown.toml`
without the change feed it violated no invariant, and only this criterion failed, with 7 redirects of one message.

## Drains started by hand

To accept a drain that an operator starts during a run, the checker had accepted any move of an account with standby routes,
to any relay of its cohort's range. The workload now declares that drain as a `manual` decommission. The account must then
be at one of the three routes that it signed, and must not move otherwise. Former homes are probed during the drain: about
3,900 probes in each full run.

## Distant destinations

A drain to four sites moved about 260 accounts a second. A move takes about six round trips, up to 1.5 s, and a destination had 32 at once.
Both windows now grow in proportion to a destination's fastest move, which also covers a distant directory and slow disks. The link's round trip
would cover neither, and a mean duration would grow with the drain's own load. Large accounts keep the old limits, in bytes.

Each step queried every account in progress, which would have been 75,000 queries a second. An account is now first queried after three
quarters of the fastest move. In the scheduler's test, moves of 1.2 s to six relays reach the default rate with under four queries each.

In one run of `distant_drain.toml`, with 28% CPU steal, the drain phase timed out. A second, on a quieter machine, was stopped after 21 s of the drain.
The first accounts left after 5 s, and 3,500 by 9 s. The next 10 s moved 21,300, which is the default rate, and the last 2 s only 1,500. So the
start is slow, and the workload's 30 s may not suffice. Its criteria have not been evaluated.

A whole run, at a load average of 65, moved 39,548 of 40,000 accounts in its 30 s: under 800 in the first 5 s, and about 1,850 a second from the eleventh. Bystanders' p99 was 291 ms.
The most distant moves took about 2.8 s, twice the estimate. So a window that tripled with each move needed 9 s to open, and its maximum of 512 carried 180 accounts a second.
A destination's first moves now open its whole window, of up to 1,024. That change has only been tested in the scheduler.
One run of `e8bda796` on an idle 32-core machine gave no verdict: its time limit ended it 140 s into the audit. The audit waits 240 s for a relay that does not answer, so accounts
probably remained on the destroyed relay. That is inferred.

The price: up to 4,096 accounts of a partition, instead of 256, can be fenced when the directory fails.

A run that destroyed the relay with most accounts left reported 846 violations of invariant 6, at relays that the policies allowed. The audit gives a
relay up after one timeout, and reads devices in random order. The checker took an account's new home from its first device alone, so one that was
read only on another device had "no move". A test of the checker reproduces that report. The run above ended likewise, with 452 accounts on the destroyed relay, and had no violation of invariant 6.

### Why it had no verdict

On a quiet machine the drain ends after 26 s of its 30, at 2,040 accounts a second from the seventh second on, and bystanders have a p99 of 211 ms. So the inference above was wrong: no account stays behind.
The audit failed instead. It read 130 devices a second, and some not within 120 s. A shard's 768 sessions share one connection to the directory, with 32 requests in flight, and each needed two at a round trip of up to 280 ms.
They timed out in that queue and were repeated. Any process with many sessions would do the same when their home disappears, so the library now merges their lookups, and refreshes a descriptor once for all.
With that, a whole run of a debug build on a shared machine violated no invariant, and its audit took 48 s. Its drain took 27 s, and it failed only on the bystanders' p99 of 306 ms.

## The scheduler's limits

Accounts that share a destination are offered together, so that their moves share its fsyncs and directory requests.
After 4 s without a pull, the drain tries the next relay. A destination that has ignored three offers in a row is tried last, and gets one offer at a time.

In a data center, at most 256 moves per partition and 32 per destination are in progress. Both limits grow with the duration of a destination's fastest move, up to 4,096 and 1,024 at 2.6 s,
which allows each destination about 400 accounts a second. For accounts with 256 KiB of messages or more, the limits are 64 and 32.

## Two whole runs and a control

`distant_drain.toml` with release builds on an idle 32-core machine; the last two runs had 12 of its cores. No invariant was violated.

| Build | Drain | Bystanders' p99 | Verdict |
|---|---|---|---|
| `0678cc88` | Not recorded | 322 ms | Fails |
| `c655a860` | 40,000 accounts in 25 s, of which the rate of 2,000 a second needs 20 | 216 ms | Passes |
| The same, without the decommission | | 273 ms | |

The control exceeds the limit of 250 ms by itself, so the drain is not what stands in the way. The metric includes a route's lookup and the three round trips of a link's first dial, at up to 280 ms each.
The bystanders send 3,600 messages over 55 links that the preload does not open, so dials are probably about 1% of the samples; they were not counted. A shorter dial, with `Hello` and the first credit in the TLS handshake's last flight, was not built.

## The shutdown with and without mirrors

With mirrors, `shutdown.toml` misses one criterion at `d4a42a87`: other accounts' p99 is 1,696 ms, against 250. The relays used 13 of 32 cores, and switched mirrors 407 times.
The tail concentrates on no relay. All 400 relays and their mirrors share one disk, as in `restart.toml`; that is the suspected cause, but no run has isolated it. On separate machines,
206,706 accounts [left in 126 s](full-size.md). A run beside `dedup.toml` on the same disk stalled both for up to 35 s, and did not finish its audit in time.

The builds without mirrors measured:

| | Target | No fault | Destination killed | Source killed |
|---|---|---|---|---|
| All accounts have left | 180 s | 101 s | 101 s | 104 s |
| Delivery to a moving account, p99 | 2,000 ms | 23 ms | 17 ms | 1,094 ms |
| Delivery to or from one, maximum | 60 s | 0.8 s | 8.4 s | 10.3 s |
| Delivery between other accounts, p99 | 250 ms | 20 ms | 12 ms | 14 ms |
| Redirects of one message per move, maximum | 1 | 1 | 1 | 1 |
| Redirects followed, in total | | | 976 | 341 |

Each column is one run that passes: of `202c59b` without a fault, and of `31a53ab` with one.

- The default rate limit of 2,000 accounts a second sets the time.
- A killed relay is down for 3 s, from 50 s after the drain starts; the p99 figures exclude those 3 s. Delays stay high for
  6 s more, while its devices reconnect with the workload's backoff of up to 8 s.
- The variant without the change feed passes too: 101 s, a p99 of 15 ms to moving accounts, and at most one redirect.
- 400 relays saturate 8 cores, where the drain can miss the 180 s. With 50 ms added to every relay's fsync, 20,000
  accounts leave for 39 destinations in 20 s.
