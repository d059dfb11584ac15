# The cost of a small commit

In `federation.toml`, 400 relays share one single-queue virtio disk, and most commits hold one message. The workload failed
at 30,000 messages/s, which would need about 60,000 fsyncs/s if none were shared.

## Roofline

`fio` with 400 processes that overwrite written files, on an idle 32-core VM, one run of 3 s each. The command is in
`docs/performance/storage.md`.

| Synced writes/s | 1 KiB | 4 KiB | 16 KiB | 4 KiB, `O_DSYNC` | 4 KiB, one directory per file |
|---|---|---|---|---|---|
| Buffered | 17,800 | 19,400 | | 17,200 | 9,800 |
| `O_DIRECT` | 28,500 | 30,000 | 27,800 | 26,100 | 18,100 |

Direct writes without any sync reached 41,500/s. Requests are the limit, not bytes. We had suspected ext4's journal, but this
file system has none. Instead each fdatasync writes the inode's block, presumably for its modification time, so a commit is
three requests: data, inode and flush. Files in one directory share inode blocks, which flatters the first four columns.
We found no way to avoid the inode write that is also safe on other file systems.

## Direct I/O: chosen

It nearly doubles the roofline. The log keeps its 512-byte sectors and rewrites the start of the current 4 KiB block, as the
page cache did, so the format is unchanged and any sector size works. The cost is that replay and a lagging follower read
the log from disk. It was not timed alone in the federation: three alternating pairs at 30,000 messages/s, of `e7636a5` and
`7114b0e`, which also differ in CPU cost and core allocation, gave a p99 of 449, 314 and 162 ms before and 49, 41 and 63 after.

## An adaptive commit delay: not chosen

Commit `e366012`, removed by `b96f352`. While under 64 KiB were pending, a commit waited for a multiple (the gain) of the time by
which recent fsyncs had exceeded twice the fastest one. Idle VM, 45 s of load, one run each:

| Messages/s | Gain, maximum | Disk write requests/s | Cores used by relays | p50 / p99 ms |
|---|---|---|---|---|
| 20,000 | No delay | 56,400 | 13.8 | 5.3 / 25 |
| 20,000 | 8, 25 ms | 49,700 | 13.3 | 6.8 / 23 |
| 20,000 | 32, 35 ms | 34,900 | 13.0 | 12.8 / 49 |
| 30,000 | No delay | 68,500 | 17.8 | 9.4 / 37 |
| 30,000 | 8, 25 ms | 54,600 | 16.8 | 10.2 / 35 |
| 30,000 | 32, 35 ms | 41,200 | 16.6 | 15.1 / 49 |

We expected the target to be out of reach without it. But a slow fsync already enlarges the next group, and the delay saved
only 3 to 7% of the CPU time for a higher median. It would also slow a single sequential client on a busy disk. It was not
tried at 40,000 messages/s, where the workload now fails with a p99 of 138 ms.

## What is left

At 30,000 messages/s the disk is saturated and group size absorbs the load. Of a small relay's CPU time at 20,000, the log thread
took 19%, signature checks 15%, the runtime's polling and scheduling about 23%, the core's handlers 14% and socket writes 9%.
Not built: syncing on the partition's own thread. It saves two wake-ups, but a one-core relay would read no socket meanwhile.
