# The speed of the library, the CLI and the Python package

Repair and sent copies had lowered the library's rate from 15,000 to 10,000 messages a second. All figures here are from a 32-core machine
at a load of 35 to 130, without LTO, so wall times are rough. Shares are of `perf` samples.

## Sending and reading

One thread runs the outbox's transaction, which was 71% of a bulk send's CPU time. Olm was 27%, mostly because `vodozemac` derives the
public ratchet key for every message. The rest is about 15 SQL statements for each message, none above 8%.

| Change | Its own effect |
|---|---|
| Wrap a batch's keys on one thread for each receiving device | 20,000 lines: 2.04 s before, 1.66 s at best and 1.93 s in the median after; 5% more CPU time |
| Start sessions without loading 100 one-time keys | One `send`: 45 to 39 ms of CPU time |
| Stable query plans, and no scan of finished rows by each process | One `send`: 39 to 33 ms of CPU time; not measured separately |
| Store a read range once for each batch | Reading 20,000: 848 to 749 ms of CPU time |
| Buffered output, `ring`'s cipher | The replaced code was 7% and 5% of a read; no gain above the noise |
| Seal the next batch without waiting for an answer | No gain above the noise on loopback |
| Submit envelopes without reading them back | The read was 4%. Reverted, to keep the profile the only source of submits |

The goal is missed. Run at the same time, with medians of wall and CPU time in milliseconds:

| | 9da5c7d | 3adfe4f | With these changes and receipts |
|---|---|---|---|
| Deliver 20,000 lines | 1,856 / 1,338 | 2,223 / 1,715 | 2,083 / 2,009 |
| Read them | 721 / 561 | 745 / 696 | 848 / 749 |
| One `send` | 31 / 23 | 34 / 29 | 47 / 34 |

Not tried: one Olm message for a whole batch, which earlier recipients could not read, and claiming the next prekey before a chain
ends after 1,991 messages.

## A bot that deletes each entry

Replies a second in Python after 100,000 sent messages, beside 9da5c7d, which never emptied its log:

| Log truncation | Rate | 9da5c7d at the same time |
|---|---|---|
| Every 100 ms | 62, 58, 63 | 108, 123, 125 |
| Every 2 s | 151, 189, 154 | 198, 242, 182 |
| Shrinking the file only then, too | 172, 91, 138 | 212, 111, 183 |

The last variant made 177, 93 and 156 with an empty history. Omitting the deletion's own fsync was rejected: a power loss would bring
back an entry. The example bots now work in batches, which gives 2,300 to 3,000 replies a second.

## Installing the Python package

The binding generator was optimized twice: as a feature of the release library, and with the whole client in the development profile. It is
now built once, unoptimized. An installation takes 16 CPU-minutes; the 36 before were not measured again on this machine.
