# Repeatable handlers

Problem: reads that do not block need handlers that can stop at any read and run again. The handlers were 197 methods
of one type that reached all state, several changed memory before a read, and every read error meant damage.

| Option for volatile state | Decision |
|---|---|
| Copy it for each handler | Used for placement, whose handlers interleave reads and changes. All of its state belongs to one account, and the large parts are shared. |
| Change it after the last read | Used for the sender, where a flow has up to 16,384 entries in flight and a copy for each verdict would be too slow. |
| Record the change, apply it after success | Used for what crosses components: timers, lookups, rule counts and the keys that an export must send again. |

An `AccountTransaction` could buffer its writes and return them. Its scans would then have to merge that buffer, which the
store's savepoint already does, so writes go to the store.

The second option is a convention, so the simulator checks it: it fails one read in 16 and compares the partition and the rows with a copy
from before the input. The injected misses found two faults:

- A timeline read treated a cache miss as damage and returned a short page (28 of 1,000 seeds).
- An export that met damage and then a cache miss left a retry scheduled.

## End to end

`large_relay_short.toml` without mirrors, release builds, three alternating runs on an idle 32-core machine, in messages per CPU-second:

| Build | `9da5c7d` | That build | p99 ms, before and after |
|---|---|---|---|
| `bb410d2` | 3,035, 3,061, 3,047 | 3,011, 3,011, 3,019 | 17 to 21; 17 to 23 |
| `df66ea3`, with one socket poll and one shared lock less | 3,054, 3,070, 3,050 | 3,056, 3,003, 3,013 | 22 to 26; 17 to 25 |

The median stays 1.3% lower. Both builds also contain progress timeouts and the new log format, so the restructuring's own share is
unknown; the core alone runs 2.5% more instructions in batches of 64.
