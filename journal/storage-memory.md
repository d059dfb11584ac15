# The median relay's memory

Relay 0 of `small_relay.toml` peaked at 160 MiB. We guessed memtables. `heaptrack`, on a build with the system allocator and
half the preload, showed a peak heap of 71 MiB, of which 20 were received envelopes (399 windows of 48 KiB), 18 the inbox that
held them, 11 the memtable and 4 the block cache. After the preload, 34 to 40 MiB were live.

| Build, on a shared machine | Resident MiB, settled | Peak MiB |
|---|---|---|
| With the whole row cache usable, which added up to 9 MiB | 110 to 120 | 171 |
| `MIMALLOC_PURGE_DELAY=0` (not kept) | 104 to 112 | 143 |
| **On one core: a quarter of the receive budget, and 16 MiB for storage in place of 32** | 97 to 99 | 154, 119, 120, 120 |
| The same with mimalloc 2 in place of 3 (not kept) | 85 to 88 | 104, 101, 104, 105 |

The two changes of the third row were measured only together. They cost a one-core relay cache hits, and limit it to 4 MiB of
deliveries per round trip.

mimalloc 2 (the crate's feature `v2`) kept every peak under 128 MiB. It cost 3 to 5% more CPU time in the storage benchmark
(two pairs) and 2% in a 4-core relay (one pair). The allocator is one choice for all nodes, and the large relay is limited by
CPU, so version 3 stays.

## `dedup.toml` without mirrors, and with them

Four relays carry 6,000 messages/s for ten windows of 30 s. Every device is replaced in each window, and half of the
messages start a new flow. Traffic then stops. The largest relay (3,840 accounts), as the mean of `nodes[].samples` in each
window of one run:

| Window | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Disk, MiB | 35 | 52 | 55 | 55 | 55 | 56 | 56 | 57 | 58 | 56 | 44 | 25 | 25 |
| Resident memory, MiB | 130 | 154 | 162 | 159 | 159 | 163 | 157 | 158 | 159 | 160 | 153 | 148 | 148 |

The final 25 MiB are the reusable log (20), the keyspace of accounts and flows (under 6) and that of message keys (under 1).
Caches stay allocated.

With mirrors (`0678cc88`), two runs on an overloaded machine violated no invariant. Both are `invalid`: the driver's p99 lag was 3.2 and 1.6 s, where 1 s was allowed. The first had its data in memory, and
the largest relay held 213 to 327 MiB of files and 373 to 437 MiB of memory in windows 2 to 10. The second is [in the manual](../docs/performance/storage.md#state-is-bounded-by-the-window). Neither grows with time.
The files now include other relays' copies. Why the memory is over twice that of the run above was not examined.

## A quiet relay on four cores

It had 155 to 211 MiB, with huge pages from its start. It now allows them only while its loops are spread over their threads, which needs 0.6 cores of load. `limits/quiet_relay.toml` at `9e6b0ad7`, one run each, for the six relays:

| Accounts of each relay | Huge pages | Resident MiB under the load | Highest peak |
|---|---|---|---|
| 1,100 | While busy | 98 to 125 | 130 |
| 23,000 | While busy | 172 to 230 in 40 s; in another run 219 to 245 after 145 s, and still growing | 231; 255 |
| 23,000 | Never (`MIMALLOC_ALLOW_THP=0`) | 127 to 167 | 169 |

The earlier figure is from a similar workload, not from an alternating run. So the change helps a relay that stays quiet, and not one that has been busy: the registrations spread the loops, and their huge pages stay.
They are about 50 MiB of the excess. The rest is probably the caches and the write buffer, whose budget follows the cores (512 MiB on four) and not the load; no heap profile was taken. **128 MiB needs a budget that shrinks with
the load, and a way to split huge pages**; neither was built.

The relays used 0.12 to 0.13 cores each. They shared five cores, beside two other benchmarks, so that does not show a regression from the [0.099](quiet-relays.md) of a run with separate cores, and does not exclude one.
