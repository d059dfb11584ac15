# Compaction, sweeps and scans of a large store

Unless stated, the figures are from a 32-core machine with a load average of 30 to 110, so CPU times are high and byte counts are what to trust.

## Key records

A large relay adds 1.1 MB of keys in each checkpoint to 500 GB. `lsm-tree` sizes level 1 as the table size times the threshold of level 0, so every 18 MB
rewrote 1 GiB. `compaction_cost 50000000 20000000 N` adds 20 million keys to 50 million, N in each checkpoint. N = 110 has the full size's ratio. One run each:

| | N | Bytes per key | CPU-µs |
|---|---|---|---|
| `Leveled`, which kept up with a quarter of the offered rate | 500 | 4,253 | 76.5 |
| **Targets derived from the last level** | 500 | 588 | 10.9 |
| The same | 110 | 747 | 16.2 |

The first row overstates the old cost, because its tables could not shrink with the scale. An earlier experiment at 1/64 scale gave 2,500 bytes and 50 µs.
Neither includes the tombstones of collected keys.

The target was 600 bytes and 15 µs, and is **missed**. Six levels with a total ratio of 14,000 rewrite a key 19.5 times, which predicts 740 bytes. Not built:

| Option | Estimate | Why not |
|---|---|---|
| Keep keys in memory and in small files for 16 checkpoints | 600 | A second recovery path, for 150 of about 4,000 bytes per exchange |
| Let level 2 collect runs without merging | 590 | Its merge has 8 GB, and would need a thread of its own |
| Prefix keys with a time bucket | 400 or less | Every scan of an account visits 28 buckets, and 500 GB need a migration |

The crate has no interface for strategies, so `levels.rs` calls `PullDown` for small levels and gives `Leveled` parameters that leave it one choice. A partial merge
never takes a table that extends beyond the next level's keys, which is why small levels, with two or three tables, are merged whole. The first version gave even an 8 KB
tree several levels, so that a test's damaged block was never compacted.

## Sweeps

Collecting blob files ran two major compactions, which exclude all others. At full size each takes about an hour (estimated), and commits stop after 64 checkpoints.
A sweep now goes down level by level, and ordinary compaction continues above it. It was tested on trees of about 1 MB and in relays of 300 MB, not at full size.
The tests' sweeps are too short to overlap a compaction. With level 0 due at one run and a poll of 0.1 ms, 20 runs of `sweeps_beside_checkpoints` had 5,606 such compactions, and passed.

On an overloaded relay, sweeps moved queued messages that were about to be deleted. A pause of 30 times the last sweep's duration took the compaction of `queues` from 4.8 to
0.7% of the relay's CPU time (one profile each).

A limit that remains, from the crate's source: each merge of a tree with blob files reads the file references of all its tables. That may be gigabytes at full size.

## Paced writeback

The engine syncs a file only at its end. Syncing every 2 MiB, on an otherwise idle machine, with `message_path --rate 30000 --writer-count 4 --duration-s 30`:

| | Commit p99, ms | p99.9 |
|---|---|---|
| At the end | 34.3, 13.4, 16.1 | 84, 27, 30 |
| **Every 2 MiB** | 4.9, 4.9, 36.9 | 21, 21, 60 |

The last run had 46 s of CPU steal. On the loaded machine there was no clear difference: 49, 34 and 27 ms against 14, 32 and 27.

## Scans

Short range scans were 12 to 23% of a saturated relay in a scaled `steady_relay.toml`. CPU-µs for the rows of one account in six runs; each pair ran simultaneously:

| Change | Timelines | Message keys |
|---|---|---|
| Compare keys with the end, instead of passing the engine an upper bound | 45, 43, 44 → 20, 23, 19 | 102, 76, 98 → 41, 32, 33 |
| A restart point every 32 keys instead of 128 | | 29, 25, 29 → 23, 19, 18 |

Not built: ending a timeline scan at the run that holds its first entry. It would spare reads of recent entries the deep levels.
