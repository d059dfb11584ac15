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

- The account cache is direct-mapped, because ids are uniformly random: one memory access, no hashing and no eviction state.
- A stale entry would serve a fenced account or a revoked device. Any write of an entry's key or of a device list removes the account,
  and so does a rollback. A build with debug assertions reads the rows as well and compares them, so the simulator and every test check this.
- Not kept: encoding rows and pushes in one pass into a reused buffer. Row writes fell only from 0.31 to 0.30 times the cost of the
  signature checks, for two more methods in `State`.
- Not kept: huge pages on two and three cores. In four simultaneous pairs on an overloaded machine, peak memory rose from 199 to 250 MiB to
  305 to 399 MiB. CPU-µs were 188, 153, 278 and 131 without, and 162, 213, 253 and 143 with them. That noise could hide the prototype's 7%.
- Not built: prefetching. `AccountCache::get_account` has 0.5% of the profile, and the row cache 2.5%.
- Not built: boxed inputs. Moving inputs is about 1.5% of the profile, and an allocation for each would take much of that.
- Envelopes are kept only until the next poll. Keeping them for flows that wait for credit would need its own memory bound.
