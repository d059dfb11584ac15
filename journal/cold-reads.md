# Reads that wait for the disk

Problem: a read of an uncached block stopped every account of its partition. The core could already repeat a handler after
`NotCached`, but the store never returned that.

| Option | Why not |
|---|---|
| `preadv2` with `RWF_NOWAIT` | `lsm-tree` makes the reads, and has no hook for them |
| Send every table read to another thread | A cached store would pay a wake-up and a repeated handler for nothing |
| Hand the loaded value to the partition | It could be older than a write in between. A load that only fills caches cannot cause a wrong answer |
| **Time the reads, and load only while a keyspace waits** | |

One read in 17 is timed, as elapsed minus CPU time. A keyspace is cold while the mean wait exceeds 30 µs.

A two-core relay with a 16 MiB budget, no mirror and 4.5 million preloaded rows, at 3,000 messages/s each way. A preloaded library added
0.3 ms to each read of a block that had not been read for 200 ms. Two runs, the variants at the same time, load average 50 on 32 cores:

| | p50 ms | p99 ms | Relay's CPU-µs for one message in plus one out |
|---|---|---|---|
| Blocking reads | 2,408, 2,380 | 11,100, 10,945 | 316, 328, overloaded |
| Loads | 30, 79 | 480, 506 | 424, 418 |
| The same build without the added delay | 16, 12 | 157, 148 | 354, 375 |

The first version ran one load in each of at most 16 tasks. Tasks start only between batches, so that allowed 16 loads for each batch,
while every batch repeated all parked inputs. One of two runs collapsed to a p50 of 2.6 s where blocking reads had 14 ms. The tasks now
share all of a batch's loads.

The capacity of a store that exceeds the machine's memory was not measured.
