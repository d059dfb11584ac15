# Restart storm

Problem: after a restart, new conversations must keep a p99 under 1 s while both backlogs drain. Each
figure is one run on 32 cores that other work was also using. "Small" has 60 relays and 0.9 million
queued messages; "medium" has 400 and 1.2 million; "full" is `restart.toml`.

| Change | Size | p99 of new conversations | Note |
|---|---|---|---|
| None | medium | 35 s, 47 s | The relay got 1.2 to 1.5 cores. `nice` has no effect between sessions, so these runs measured the neighbors. |
| List X25519 before P-384 | | | No effect: a rustls server ranks the groups itself. `ring` stayed at 14 to 16% of the profile. |
| A `backlog` flag, and a separate receive queue for requests and verdicts | medium | 4.4 s | With scheduling priority from here on. Drained in 15 s. |
| Remove P-384 | medium | 5.0 s | `ring` fell to 6%. The first submits were saved after 1.7 s, not 2.4 s. |
| The same | small | 2.7 s | Only messages *from the largest peers* were slow. |
| Never take back granted credit | small | 3.0 s | A wrong guess. |
| Verdicts leave the backlog queue | small | **0.28 s** | Waiting verdicts had used up the link's read budget, so live deliveries behind them were not read. |
| The same | full | 46 s | 4 cores available. Drained in 114 s; 21,419 flows timed out and 5.4% were retransmitted. |
| Live credit counts from the backlog's peak; 512 backlog inputs a batch, not 256 | full | 14.5 s | A quieter machine, so not this change's gain alone. Drained in 69 s; 0.77% retransmitted. |
| The same, on an idle machine | full | 17.5 s | Drained in 77 s; 0.53% retransmitted. |

What remains is the time that backlog waits in the receiver's memory. 399 minimum windows are 19 MiB,
and all outstanding credit collects at the slowest partition. Past 10 s a flow times out and returns
to the queue on disk, where a new message of that flow waits for a whole scan. Not yet tried: windows
that follow the queueing delay, and a separate credit count for each class.
