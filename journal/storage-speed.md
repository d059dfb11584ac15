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

## What is left

The profile is flat and dominated by cache misses: the row cache, Bloom filters, index blocks and the memtable. Each
exchange logs 3,170 bytes, of which 1,800 are envelopes. Further gains need fewer rows per message, not a faster engine.
