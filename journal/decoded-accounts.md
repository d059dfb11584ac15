# Fewer row reads for each message

Problem: reading rows took 17% of a busy relay's CPU time, mostly in cache misses. Each handler looked up and decoded the account's
entry and header, and a request also its device list. A new message was read back twice: to transmit it, and to update its key record.

CPU time per message varied by 20% between equal builds on the shared machine, so the gains are shares of one `perf` profile each
(`comparison/busy.toml` at multiplier 0.7, without LTO).

| Build | All handlers | Row reads | Transmit and resolve | Memory |
|---|---|---|---|---|
| Before | 31.0% | 17.1% | 8.7% | |
| A flow keeps new envelopes until the next poll, and digests until the verdict | 29.4% | 16.0% | 4.4% | 16 bytes for each message in flight |
| Also decoded accounts | 26.6% | 9.0% | 5.1% | Up to 10 MiB for each partition, in proportion to its active accounts |

So the gains are about 2% and 3%. Part of what a read no longer costs reappears as a cache miss of the next write: row writes rose from
2.7% to 4.6%.

- The account cache was direct-mapped, because ids are uniformly random: one memory access, no hashing and no eviction state.
- A stale entry would serve a fenced account or a revoked device. Any write of an entry's key or of a device list removes the account,
  and so does a rollback. A build with debug assertions reads the rows as well and compares them, so the simulator and every test check this.
- Not kept: encoding rows and pushes in one pass into a reused buffer. Row writes fell only from 0.31 to 0.30 times the cost of the
  signature checks, for two more methods in `State`.
- Not kept: huge pages on two and three cores. In four simultaneous pairs on an overloaded machine, peak memory rose from 199 to 250 MiB to
  305 to 399 MiB. CPU-µs were 188, 153, 278 and 131 without, and 162, 213, 253 and 143 with them. That noise could hide the prototype's 7%.
- Not built: prefetching. `AccountCache::get_account` has 0.5% of the profile, and the row cache 2.5%.
- Not built: boxed inputs. Moving inputs is about 1.5% of the profile, and an allocation for each would take much of that.

## Flows, cursors and unsent messages

Problem: with the above, the handlers and their rows still took 30% of a busy relay's CPU time. Point reads were 7.4%, half of them of flow
records that mostly do not exist, and scans 1.8%. In `comparison/steady.toml`, reads were 6.8% and scans 8.8%, a third of them collections of flows.
Under overload, a message that had waited for credit was read back, and its key record too.

| Option | Result |
|---|---|
| A fast path beside the general handlers (the prototype) | Not built: four rules twice, and guards that exclude accounts with push subscriptions or blocks |
| A buffer that merges a tick's writes of one row | Not built. The store already logs only the last write of a row in a commit, and the second write is the cheap one. Kept for the counters alone, which also saves their reads. |
| Typed objects that are only logged, and stored at checkpoints | Not built. It would save up to 12 of 15 writes to the memtable, about 7% of the relay, but a checkpoint would have to wait for each partition. |
| A Bloom filter of each account's flows | Not built. It needs almost no memory, but saves only the absent half of the reads, and no scan. |
| **The account holds its small tables, and knows when one is complete** | Chosen. `read_row` and `write_row` pass through it, so no handler changed, and each rule still exists once. |

A table is complete if the header shows it to be empty when the account is loaded, or once a collection has scanned it. The cache is
no longer direct-mapped, because an account now takes 0.7 to 300 KiB. It evicts with CLOCK, whose hand also moves with time, so that a
quiet relay holds only the last minutes' accounts.

Shares of relay 0, one profile each on a machine with a load average of 60 to 100. The second build also has the write-back store, which moves
the cost of applying a write into the handler, so only the reads are comparable.

| | `busy.toml` before | After | `steady.toml` before | After |
|---|---|---|---|---|
| Point reads | 7.4% | 1.0% | 6.8% | 0.8% |
| Scans | 1.8% | 0.1% | 8.8% | 3.0% |
| B-trees of the scheduler | 1.5% | 0.2% | 0.9% | 0.0% |
| The cache and the handlers' own code | 4.4% | 6.3% | 4.2% | 5.7% |

Both workloads have few enough accounts for the cache. A relay whose active accounts exceed 32 MiB for each partition reads as before.

The simulator's trace now has a hash of the rows at each sync. Of 167 seeds without read faults, 165 have the same trace as before the change.
In the other two, a flow's turn ends at another message, because a turn first empties the flow's memory.

What remains is 15 writes for each exchange, 10% of the relay. Two of them list and unlist a live flow under its peer. One row for each tick
could replace those, for about 2%, but a restart, the route check and the operator's listing all rely on that list.
