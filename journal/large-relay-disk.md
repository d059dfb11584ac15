# The large relay on a shared disk

Problem: `large_relay.toml --rate-multiplier 2` had never been measured. On an idle 32-core machine it held a p99 of 46 ms for 20 s, and then failed with 36 s. No invariant was violated.
All 17 relays and their mirrors share one virtual disk, to which they write about 610 MB/s.

| Threads of the 8-core relay, seconds 40 to 130 of one run | CPU-µs per exchange | Bytes written | Busiest thread, cores |
|---|---|---|---|
| Event loops | 72 | | 0.45 |
| Other runtimes | 11 | | 0.24 |
| Log | 2 | 1,750 | 0.09 |
| Checkpoints | 8 | 1,330 | 0.35 |
| Compaction of `timelines`; of the others | 11; 6 | 810; 410 | 0.48 |
| Its standalone mirror | 3 | 1,730 | 0.13 |

The exchanges are the scheduled ones, of which a part was late, so these costs are too low. No thread was saturated. The machine's cores waited for the disk 15% of the time, and a commit took 21 ms at the median and 493 ms at p99.

## A checkpoint was bound by the latency of syncs

It wrote four keyspaces in turn, with about eight syncs each, and stopped for one more after each 2 MiB. A one-core peer fills its write buffer of 4 MiB in under a second, so syncs of 30 ms stall its commits at any bandwidth.
Now the keyspaces are written at once, files are synced in the background, a small buffer may double meanwhile, and a mirror syncs up to 4 MiB at a time instead of 1.

Measured only together, with two relays of `memory_mib = 16`, 5 MB/s of messages each and syncs of 40 ms, in a development build on a busy machine:

| | p50 ms | p99 ms |
|---|---|---|
| Before | 8,200, 8,500, 6,900 | 15,600, 16,800, 14,600 |
| After | 2,460, 1,230, 810 | 12,900, 11,200, 9,800 |

Both are still overloaded. `vireo_commit_stall_seconds_total` now shows such waits.

## The second run was worse

With these changes, and with the mirrors' new images, p99 was 135 s, with 1.5% CPU steal and 22% in the worst second. No checkpoint stalled commits for over 0.2 s on the eight relays that were sampled, so that limit is gone.
But images add 1,580 bytes for each exchange (6,780 to 8,060 in all), and deleted files are discarded at 110 to 580 MB/s. The disk writes 1,600 MB/s for one sequential writer, but only 440 to 910 of this mix,
at up to 10 ms a write. A commit then takes 46 ms at the median and 683 at p99, and the 8 MiB that may be unconfirmed carry less than the load. Untested: a disk for each relay, no `discard`, and a larger bound.

Three nodes of 2 cores held 20,000 messages/s before the images, in one run without steal, and 17,000 to 18,000 after. Raft takes 14 of the leader's 95 µs for each exchange, and the event loops 70.

## The disk is one queue

A third run, of 70 s with 24% CPU steal, was overloaded from its first second, although up to 64 MiB could be unconfirmed. The device was busy 95 to 100% of the time, and the cores were idle or waited for it for a third.

| The virtual disk | |
|---|---|
| Alone: new files; overwrites; discards | 1,500; 1,900; 6,400 MB/s. A synced write waited up to 22 ms behind the discards |
| In the run, by 10 s | 345 to 846 MB/s in 3,600 to 17,000 writes a second, and 70 to 480 MB/s of discards |
| Needed: 90,000 exchanges a second of 8,184 bytes | 740 MB/s |

So the load needs nearly all of the best rate that the disk has shown for this mix, and each commit queues behind the checkpoints of 17 relays. A p99 of 100 ms needs far fewer bytes, or a disk for each relay.

At `9e6b0ad7`, one run each at 45,000 messages/s each way, without CPU steal:

| Stores | Workload | p99 | CPU-µs for each exchange | |
|---|---|---|---|---|
| On the disk | `large_relay.toml` | 36 s, and over 2 s from the second 10 s on | 157 | 7,606 bytes for each exchange. A commit took 28 ms at the median and 486 at p99. The cores waited for the disk 22% of the time, and were idle 16% |
| In `tmpfs` | `large_relay_short.toml` | 47 ms: passes | 156 | |

So for 30 s, with a fifth of the accounts, only the disk stands in the way. The long workload has not run without it.

## Not built

| Option | Why |
|---|---|
| Body files, with each body written once on the relay | Saves about 900 of the 6,800 bytes for each exchange (computed), and changes the files that [images](mirror-copy-format-3.md) copy |
| 16 or 32 runs in level 0 of `timelines` | Saves 150 to 300 bytes (computed). After a restart those runs have no filters, so each read visits all |
