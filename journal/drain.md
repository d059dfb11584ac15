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
