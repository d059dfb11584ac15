# Committing less often

Problem: a quiet relay synced its log and its mirror about 1.3 times each for a message, and those syncs and their wake-ups were
most of its CPU time. Half of the deliveries are for accounts without a session, and nobody waits for them.

Variants ran at the same time on six cores each, with a load average of 35 to 65 on 32 cores. Trust the counts, not the latencies. The
syncs are the mirrors'; the relays make as many again. One run each.

| `comparison/quiet.toml` | Syncs per message | CPU-µs | p50 ms |
|---|---|---|---|
| Before | 1.15 | 1,690 | 5.3 |
| Deliveries to offline accounts and their verdicts are deferred | 0.88 | 1,540 | 5.6 |
| **Also 4 ms between groups under concurrent load** | **0.67** | **1,497** | 9.4 |
| Deferral, but every online outcome commits at once (beside 1.26 and 1,903 before) | 1.27 | 1,712 | 3.4 (3.7) |

| 24 one-core relays of Zipf sizes, 720 messages/s in all | Syncs per message | CPU-µs |
|---|---|---|
| Before | 1.25 | 2,226 |
| Deferral | 1.01 | 2,063 |
| Also the interval | 1.01 | 2,001 |

- **Outcomes.** The last row of the first table came from a bug that never detected concurrency. It shows that an immediate commit for
  each online outcome cancels the gain in syncs. Such an outcome therefore commits at once only without concurrent load, and otherwise
  within 20 ms. It used to wait up to 50 ms in both cases.
- **The sender's home cannot know who is online.** A new verdict would need a protocol version. `Delivered` is valid for any attempt, so
  the highest bit of its `attempt` carries the flag, and earlier relays ignore it.
- **A fixed interval** would limit a client that waits for each answer to 250 requests/s. It applies only for 32 groups after two
  immediate commits were pending together.
- **Credit.** Returning a deferred delivery's credit at once would cost a frame and two wake-ups. It stays with the commit, which becomes
  immediate once the peer has used half of the smallest window.
- **The apply thread** cost one more wake-up for each group. A group of up to 16 KiB is now applied by the thread that confirms it, unless
  the write buffer is full. CPU-µs per message in `comparison/quiet.toml`: 1,072, 1,179 and 1,151 before; 1,086, 1,138 and 1,062 after, so
  about 3% and within the noise. The median delay fell by 0.3 ms in each pair. That build also had a reused encoding buffer, which was not kept.

## Small groups wait longer

A relay with 114 messages/s each way still made 140 groups a second, and each cost about 0.9 ms: 0.2 in the log, 0.3 at the mirror's host, 0.2 on the link to it, and the release.
An interval of 4 ms merges few commits at that rate. For Poisson arrivals, 10 ms would give about 87 groups and 16 ms about 60.

A longer interval for all would slow two clients that each wait for their answers by a factor of four. So only the commit of a message waits 16 ms, and only if its device has had no
submit answered in the last 50 ms and the group has less than 8 KiB. Outcomes that no session waits for, and acknowledgements without an awaited answer, now wait for up to 250 ms.
The two changes were measured together, on a quiet machine, one run each, in different builds:

| Six 4-core relays, 1,600 devices each | Groups/s | Cores of all six | p50 / p99 ms |
|---|---|---|---|
| Before | 140 | 0.95 | 5.9 / 11 |
| After | 65 | 0.61 | 17.9 / 33 |

The cost is 12 ms of median delay on a quiet relay. A device that ends its notification delay can wait 250 ms for an outcome that was deferred just before.
With four cores the relay has huge pages and 155 MiB; with one it has 83.
