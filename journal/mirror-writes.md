# A mirror's writes, memory and quota

All figures are from a 32-core VM at a load average of 30 to 70, so latencies could not be compared.

## Writing once

Each block went to the shared journal and later to its relay's file: 8,480 bytes for each message in plus one out.

| `comparison/busy.toml`, standalone mirror | Before | After |
|---|---|---|
| Direct writes alone, one pair: disk bytes; CPU-µs; peak MiB | 8,480; 35; 106 | 5,105; 19; 99 |
| With the memory change, after records had become smaller, three pairs: disk bytes | 6,064 to 6,253 | 4,038 to 4,417 |
| CPU-µs | 28 to 30 | 16 to 35 |
| Peak MiB | 92 to 150 | 46 to 52 |

The relay sent 3,990 bytes in those last runs, so padding and metadata add 8%.

The plan was a second file format with the log's sector framing, and the reuse of trimmed files. Instead the existing format gained
padding, so one file takes both kinds of appends, one reader serves both, and format 1 needs no migration. Sector checksums would tell
damage from an interrupted write; here the journal records each direct block within a second, so only that second is ambiguous, and it
looks like an old disk, which the rules already allow.

| One synced 48 KiB direct write, 1,000 each | Overwrite | After `fallocate` | Append (built) |
|---|---|---|---|
| p50 µs; CPU-µs | 242; 86 | 295; 111 | 383; 153 |

Reuse would save 0.14 ms a commit and about 5 CPU-µs a message. It was not built: stale blocks would need a salt, deleted messages would stay
in spare files, and a log that is retained has few files to reuse. Filling new files with zeros would write each byte twice again.

## Memory

The guess was copies of frames. Removing those changed little (106 to 99 MiB). The cause was 32 idle worker threads and transparent huge pages;
the two were removed together.

## Quiet relays

A commit takes five system calls on one thread: `epoll_wait`, `recvfrom`, `pwrite`, `fdatasync` and `writev`. In a profile of `comparison/quiet.toml`,
`pwrite` took 23%, `fdatasync` 17% and `writev` 12%, and no function outside the kernel more than 1.2%. Only fewer commits can help much.

A trace showed an answer waiting for another relay's next sync. Skipping that sync gained nothing in two pairs (save p50 3.9 and 4.4 ms before,
3.9 and 4.8 after), so it was not kept.

## The quota

Trimming the log needs a whole new checkpoint first, so a fixed threshold such as 90% deadlocks: a copy that is all log needs its own size again. The
relay therefore counts each byte of log twice. It also subtracts what it has sent since the last offer, because it can fill a small quota between
two offers. The store's size cannot decide when to resume, because deletions reach it only with a compaction; a relay at its quota replaces the checkpoint
periodically instead.

## The quota as built

Each mirrored relay has room reserved to double its copy, up to an equal share of the quota. Beyond that it must leave an eighth of its
size free, so the largest is refused first. Unfinished uploads count. A mirror disconnects a revoked relay within about 5 s, and keeps its copy.

Near the quota a relay behaves as on a nearly full disk: new messages and accounts wait, while reads and deletions continue. It keeps room for
its next checkpoint and about a quarter of its share, and replaces the checkpoint early, so saving resumes by itself once users have read their mail.
`doctor` reports that state. A quota or free space that falls, or another relay that grows, leaves it the room that it was offered, up to half of a small copy or a quarter of
a large one. Only that lets a mirror exceed a lowered quota, or use its reserve of free space: down to half of a relay's, or to 32 MiB. A restore works from a mirror whose volume is full or read-only.

Within `max_bandwidth_mbit_s`, commits and the pages for which a request waits precede checkpoints and restores, and only a relay above an equal share waits.
