# Storage speed, change by change

Benchmark and terms as in [storage-engine.md](storage-engine.md): 40,000 exchanges/s on 8-core VMs. Two runs of one binary
on one VM differed by up to 22 µs, so a change of total CPU below that is not a result; the CPU time of single threads and
the bytes written are steadier. Cells are medians of four VMs.

| Change | Commit | CPU µs | Bytes written | What moved |
|---|---|---|---|---|
| First version, glibc malloc | | 142 | 12,000 | |
| mimalloc | `e13b625` | 113 | 11,800 | The allocator was a fifth of the profile |
| Bodies in blob files | `86011b6` | 112 | 6,950 | |
| Point reads without the engine's lock | `86011b6` | 116 | 6,950 | p99 better on one VM, worse on three: no measurable gain here |
| One allocation per cached row | `a401352` | 116 | 6,950 | No measurable gain in time |
| Level 1 sized by each keyspace's share of a checkpoint | `26197c6` | 110 | 5,970 | Compaction threads 24 → 14 µs |
| The engine's own slice type in place of `Bytes` | `f1b29f3` | 104 | 6,000 | Within noise |
| Pinned `Records` indexes, larger row cache | `f1b29f3` | 101 | 5,990 | Within noise (103 before it, in the same series) |

The lock-free read stays because of a trace on a shared machine: 1,081 point reads took 8 to 119 ms in one minute, and the
source shows four fsyncs under that lock. The pinning change is also a fix, found by reading: policies were set per level,
but a table can move down without being rewritten, so a large store could have had megabyte-sized filters that are neither
pinned nor partitioned. mimalloc without transparent huge pages cost 4 to 9 µs more on each of the four VMs.

## The real limit was one thread

None of the above fixed the tail, and slow VMs stayed near 30,000 exchanges/s with idle cores. Our first guess was disk
bandwidth; `dd` on the development machine showed 1.7 GB/s. The log thread inserted every row into the shared memtable, at 16 to 22 µs per exchange,
taking each shard's lock against the writer that was reading it. Three VMs, two runs each, alternating:

| Who inserts | Commit | p99 commit, ms: VM 1; VM 2 | Slow VM: exchanges/s, p99 | CPU µs, VMs 1 and 2 |
|---|---|---|---|---|
| The log thread | `f1b29f3` | 623, 39; 91, 92 | 32,200 and 29,300; 15 and 22 s | 76 to 97 |
| A second thread, pipelined with the fsync | `a756c38` | 33, 46; 48, 61 | 33,700 and 33,900; 11 s | 84 to 108 |
| The next reader of the shard | `0ef0100` | 12, 26; 340, 20 | 40,000; 127 and 86 ms | 73 to 101 |

In the last design the log thread only splits a group by shard and queues the pieces. The next reader is almost always the
writer that made them, so insertion is parallel and uncontended. It also removed the second thread, and replicated nodes get
it unchanged. We did not diagnose the one run with a p99 of 340 ms.

## The profile of a real relay

We had concluded that further gains needed fewer rows per message. That was wrong. With call stacks, storage was 36% of an
overloaded 8-core relay on `large_relay_short.toml`, since most of its cost appears as `memcmp`, `memmove` and the allocator:
point reads 12% (4% of it memtable insertion and lookup), the writer's overlay 7%, compaction 5%, checkpoints 4%, scans 4% and
the log 3%.

The machine had a load average of 50 to 100, so the two builds of each row ran at the same time and saw the same noise:
`message_path --rate 10000 --writer-count 2 --memory-mib 256 --account-count 50000 --duration-s 20`, two pairs.

| Change | CPU µs per exchange |
|---|---|
| The overlay indexes the encoded batch, in two generations, in place of a B-tree, an undo log and pruning | 101 → 85; 100 → 88 |
| Scans and body reads without the engine's lock | 81 → 82; 74 → 74 |
| [Direct I/O for the log](storage-commit-cost.md) | 82 → 83; 74 → 71 |
| Transparent huge pages | 83 → 81; 71 → 70. Four other pairs: -5, +2, -6, -7 |
| A hash index in the memtable, sorted only for scans and checkpoints, in place of B-trees | 88 → 83; 90 → 84 |

- The lock-free scans remove a wait, not CPU time: a restart storm had shown scans blocked for up to 58 ms. The disk was too
  noisy to show the gain in the tail. They cost us a reader for `lsm-tree`'s blob format, whose own is private.
- A reader could be the last owner of a checkpointed memtable and free all of it. The checkpoint thread now waits for the
  readers. This was found by reading, not measured.
- Huge pages did more in a 4-core relay than in the benchmark: its CPU time, relative to that of its signature checks, fell
  from 4.95 to 4.39 (one overloaded run each), and its peak memory rose from 507 to 536 MiB. They added up to 54 MiB to the
  benchmark, so nodes with fewer than four cores do without them.
- The row cache was divided among all writers, including three that read a handful of rows, so a one-core relay used a
  quarter of it. The four keyspaces now also share their 512 open tables. Neither gain was measured by itself.

## What is left

In a 4-core relay at 7,000 messages/s each way, storage is 25%: the log thread 9% (mostly the kernel; it falls as groups
grow), memtable insertion 4%, row cache hits 3% and checkpoints 2%. That run was too short for compaction. The memtable and the
row cache are bound by cache misses. Each exchange logs 3,190 bytes, of which 1,800 are envelopes.
