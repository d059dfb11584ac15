# Storage engine, and where message bodies live

All figures are from `cargo bench -p vireo-storage --bench message_path -- --rate 40000`: 60 s, 500,000 skewed accounts, 8
writers, fsync on. An *exchange* is the storage work for one sent and one received message (17 writes, two 900-byte
envelopes). Each variant ran once on each of four 8-core VMs, in rotated order, so cells list four runs. The fourth VM was
about 25% slower and could not sustain the rate with any of these variants; its latency is queueing. All of them predate
the last step of [storage-speed.md](storage-speed.md), which removed most of the tail latency.

## fjall or only its LSM tree

A replicated node already has a log, so fjall's journal would write everything a second time, and its memtable would take
an insert and a tombstone for every outbox entry. We use fjall's `lsm-tree` crate directly and write sorted checkpoints
into it. This was decided from the source, not measured. It costs us the compaction threads and undocumented calls
(`engine/view.rs`, `engine/quarantine.rs`), so the dependency is pinned to a minor version. Reading the source also showed that:

- it stores a checksum of its table list but does not verify it, and deletes unlisted tables on open. One flipped bit could
  have deleted a table. We verify the checksum first; a test flips a bit in every byte of a checkpoint.
- it holds the lock that every read needs through four fsyncs, at each flush and compaction. That may explain the long
  commits seen in earlier measurements of fjall.
- compaction strategies cannot be implemented outside the crate, so size-tiered compaction is not available.

## lsm-tree against RocksDB

Same log, memtable, level sizes, cache size and blob threshold. RocksDB (`rocksdb` 0.25) ingested tables for the two
keyspaces without bodies, and used its memtable without a WAL for the others. Commit `b4c7308`, removed by `37041b6`.

| | CPU µs per exchange | p99 commit, ms | Longest commit, ms | Bytes written |
|---|---|---|---|---|
| lsm-tree | 105, 114, 99, 117 | 152, 1032, 55, 15270 | 442, 1212, 154, 15925 | 5,970 |
| RocksDB | 135, 136, 100, 159 | 203, 352, 22, 10682 | 422, 533, 54, 11338 | 5,910 |

RocksDB had the shorter tail in three of four runs by p99 and in all four by the longest commit (the message of `37041b6`
understates this). It used 1 to 36% more CPU, took 35 CPU-minutes to build, needs libclang and a C++ compiler, and added
10 MB to the binary. The relay is limited by CPU and set-up must be one command, so we kept lsm-tree and fixed the tail
elsewhere. The RocksDB variant was only benchmarked; the damage tests assume lsm-tree's files.

## Bodies in the tree against bodies in append-only files

Bodies in the tree: commit `e13b625`. Blob files (append-only segments, written once per checkpoint): `86011b6`.

| | CPU µs per exchange | of which timeline compaction | p99 commit, ms | Bytes written |
|---|---|---|---|---|
| In the tree | 112, 114, 106, 128 | 12 to 14 | 91, 4424, 639, 21758 | 11,800 |
| Blob files | 113, 111, 110, 124 | 4 to 5 | 146, 614, 145, 19792 | 6,950 |

We expected a clear CPU gain and got none in total: compaction saved 9 µs, and checkpoints and reads spent it. The gain is
41% fewer bytes written after only 2.8 GB of data, and the gap grows with each level of the tree. The costs are one read
per timeline entry, and space: a blob file lives while one of its messages is unread, and lsm-tree relocates a file only
in a compaction that covers every table that refers to it. With random accounts that is never, so `reclaim_space` runs a
full compaction of the (small) index once a third of the bodies is deleted.

Not built: using the log itself as the blob file. It would save another 900 of 6,000 bytes, but log segments could not be
reused, so every fdatasync would also allocate blocks.
