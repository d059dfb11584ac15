# A write-back store

Problem: each row was handled three times. The writer put it in an overlay and updated a row cache, and after the sync the commit was decoded and
inserted into the memtable. A profile gave that 40 of 210 CPU-µs for each exchange (one message in plus one out).

## Who owns the rows

| Design | Result |
|---|---|
| A table for each writer, handed to the checkpoint when the writer freezes it | The spike. An exact cut must hold later commits until every partition has frozen, so an idle or blocked partition delays the checkpoint. A `Reader` sees rows only after a checkpoint, and the end of a term needs a replay. The spike lost rows when a checkpoint preceded a partition's start |
| Append-only versions, indexed by hash | Not built. One cache miss for each write, but a generation holds every overwritten row, so checkpoints stay as frequent as before |
| **Shards by slot, with an undo log** | Chosen. A partition owns its shards in practice, so their locks are uncontended |

One undo log serves four purposes: rollback, hiding pending writes from readers, the checkpoint's cut, and the end of a term. The checkpoint takes
the lock of `Database::apply`, reverts each shard's pending writes, keeps the table, and repeats those writes in a new one. No writer takes part, so
there are no epochs that could get out of step.

`Database::apply` recognizes its own queue's next group by comparing bytes, so Raft needed no change. Any other payload first moves the pending writes to a
private memtable, on which the writers of the ended term continue until their commits fail. Failing their reads would have been shorter, but every caller
would have taken that for damage.

The row cache remains, below the memtable. No write touches it: the checkpoint updates it, once for each key and generation. Without it, each checkpoint
would send the next read of every hot row to the engine.

The price is a stricter rule: two writers that write one key at once may now order it differently in memory and in the log. Two admin handlers did so, and
take a lock now. Debug builds assert the rule.

`tests/store/pending_writes.rs` interleaves all of these events against a model. It failed for each of eight mutants of the first version: a checkpoint that keeps or drops pending
writes, a reader that sees them, no detaching for a foreign payload or for a new queue, a stale cache, unlisting a row with a pending write, and a dropped writer
that keeps its writes.

## Layout

The first version had one allocation for each row. We expected 0.1 µs for a write, and measured about 1 µs: 8.0% of a busy relay, in cache misses on the row list,
the old allocation and the allocator's free list. Rows now lie in one buffer and are updated in place. Writes then took 4.5% of a relay in steady state, which is another
workload, so the two shares do not isolate the gain.

A memtable now holds about half of its log's bytes, so the log may grow to twice its size before a checkpoint.

## Batches

Once the core cached its objects, it wrote most rows without reading them, and each write waited for its own misses: 3 of the 7% of a relay that writes took in `vireo-compare`.
A writer now collects up to 64 writes, locks their shards, loads all of their rows, and only then stores them. A read of a collected key, a scan or a commit stores them earlier.
Followers and the replay use the same path.

`message_path --rate 15000 --writer-count 2 --memory-mib 128 --account-count 50000 --duration-s 8`, three simultaneous pairs at a load average of 100: 43.7, 43.1 and 39.3 CPU-µs for each exchange
before, and 41.2, 41.3 and 36.5 after. It was not measured in a relay.

## Measurements

| Build | Quiet 32-core machine, `comparison/busy.toml`: messages for each CPU-second, three alternating runs |
|---|---|
| `ae6e30d` | 3,266; 3,764; 4,010 |
| This store, together with the core's decoded flows | 3,606; 4,118; 3,982 |

The store's own gain was measured only once, on a machine with a load average of 100 and 11% steal, with four overloaded builds at the same time:

| Build | CPU-µs of the 2-core relay for each exchange | Its peak MiB |
|---|---|---|
| `ae6e30d` | 134 | 381 |
| An allocation for each row | 131 | 313 |
| One buffer | 128 | 301 |
| Also huge pages | 117 | 395 |

That is less than the spike's 10%, which included 4 ms between batches.

## Huge pages

The study had measured 6%, and the last row has 9%, so relays with two or three cores now use them. They took a quiet relay from 52 to 87 MiB (one run each). The
median relay has one core and needs 120 MiB already, so it still does without them.

## Scans

In steady state, scans took 9% of a relay, of which the engine took 7.3%. Each searched the index and read a block of up to 8 recent runs (32 for message keys), most
of which lack the account. A checkpoint now builds a Bloom filter of the accounts and tables that it writes. It is not stored, so the format is unchanged.
