# Trimming without bodies, and the pace of timers

## Trimming

Problem: trimming 11,600 uncached entries a second read 58 MB/s, and raised p99 from 100 to 550 ms. It read each entry only for its size and
for the key of its index row.

| Option | Result |
|---|---|
| A second row for each message, by position | A write and a deletion more for every message, and a new row in moves |
| Delete index rows first and entries later, without state | `timeline_bytes` is then wrong after a move between the two, and entries without an index row never free their quota |
| Scan the index in one handler, for small timelines only | At an activity sigma of 1.5, over half of all messages go to accounts with over 1,000 a day |
| **Scan the index in pages into memory, then delete** | Chosen. Losing the scan only repeats it. |

The index is ordered by flow, so a trim scans all of it. If under a 32nd of the timeline is due, or an entry has no index row, the entry is read
as before. The simulator checks that 1,100 entries, 500 of them unreadable, are trimmed without a failed read and free exactly their size.
The gain on a cold disk has not been measured. With cached tables there is little to gain, because starting a scan costs more than its few rows.

## Timers

Problem: scans of the timer queues took 2.4% of `comparison/steady.toml`. Each `Expiry` timer had its own due time and so its own scan. One
poll could also run timers for 4,096 rows, about 10 ms, however few inputs it had handled.

- `Expiry` is now rounded down, and the others up, to a second. A scan reads up to 32 timers. The simulator counts 13 reads for each account's
  expiry and collection instead of 24, and 88 instead of 458 in the longest poll.
- Each slot has its own phase within that second. Otherwise a second's timers would all fire together.
- A poll's budget is 512 rows plus those of its inputs. A fixed small budget would fall behind a full batch.
- Not built: reading a queue ahead into memory. Every cancellation would have to reach it, and with a 7-day window a relay has few timers.
