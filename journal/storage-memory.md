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
