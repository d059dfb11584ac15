# The tail under overload

Problem: with mirrors, `large_relay_short.toml` at multiplier 2 had a p99 of 17 to 22 s and a median of 0.3 s.

The first guess was the sender's scheduler: flows that overflow to the disk get credit only while live traffic leaves some. A copy of the
workload on a two-core relay, at 13,200 messages/s each way, reproduced the tail (p50 0.59 s, p99 17.7 s) and refuted that guess:

| | p99 until saved | p99 until pushed |
|---|---|---|
| Into the large relay | 0.8 s | 1.3 s |
| Out of it | 19.8 s | 19.6 s |

Its outbox never exceeded 6,000 messages, and it refused 92,000 submits. A partition refused *every* submit while its oldest request was
200 ms old. Near saturation that happens several times a second. A rare sender mostly misses those moments, but a busy one meets each.
It then backs off, restarts with one unanswered submit, and is refused again before its window has grown. The refusals shed no load
either, because every message is sent again.

Now each account has its own queue, and accounts take turns of up to 256 KiB. Requests other than submits have separate turns, so a long
queue delays no login or acknowledgement. A submit is refused only after a wait of 2 s, or at 6 MiB for its account or 24 MiB for the partition.
Small turns would be fairer, but would put all of the delay on the busiest accounts again.

Separately, durable outputs waited for a task that tokio ran after every runnable socket. The partition's own task now releases them before each batch.

On an idle machine, `large_relay_short.toml` at multiplier 2 had a p99 of 278 and 154 ms at `43e4ef0` (4,567 ms with 7% steal), and 83 and 74 ms
at `e031cd0` (704 ms with 6.5% steal). Other gains lie between those commits, so the queue's own share near saturation is not measured.

Neither change helps far beyond capacity. On cores that other work had halved, the variants had, at the same time:

| | p50 s | p99 s | Refusals |
|---|---|---|---|
| Before | 11.9, 21.3 | 42.1, 43.7 | 133,000, 132,000 |
| Release in the partition's task | 13.7, 20.3 | 48.3, 44.1 | 146,000, 125,000 |
| Also the fair queue | 13.9, 20.1 | 37.1, 42.6 | 77,000, 77,000 |
