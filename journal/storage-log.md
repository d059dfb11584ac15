# The log, and what a checkpoint may contain

## A flipped bit is not a torn write

With one checksum per record, a bad last record is either an unconfirmed write that a power loss cut short (drop it) or a
confirmed one that was damaged (dropping it silently loses a saved message). The options:

- Treat it as damage only if a valid record follows. Leaves the last record unprotected, indefinitely on a quiet relay.
- Write a second copy of each header elsewhere, as TigerBeetle does. Costs a second write per commit.
- **A checksum and the record index in every 512-byte sector.** After a power loss each sector is new, stale or zero, and
  valid in all three cases, so an invalid sector is always damage. Costs 3% of the bytes. Chosen.

A test flips a bit in each byte of the last record, and another omits each subset of its sectors.

After a failed fsync Linux may keep the pages in the cache and mark them clean, so a restarted process reads a record that
is not on disk. `Log::open` therefore rewrites and syncs the last record before it reports it.

## Cancelling an insert against a delete

The memtable drops a row that is inserted and then deleted, without a tombstone. But the four trees are checkpointed one
after another. After a crash between two of them, replay inserts a row that one tree already has, a later delete cancels
the insert, and the row is back: a resolved message would be in the outbox again. One tree for everything would make the
checkpoint atomic, but would compact billions of key records together with the hot rows. Instead the manifest records the
checkpoint's index before the first tree is written, and inserts up to that index are replayed as plain puts.
`row_from_an_interrupted_checkpoint_can_be_deleted` covers it.

## Full disk

The first version retried a failed checkpoint or compaction, and each attempt left its partial files until the next start,
so the retries would have consumed any space that the operator freed. They are now removed. On a 600 MB tmpfs that was full
for about 9 s under load, commits resumed without a restart and the benchmark's reads found every row.

## No write to a confirmed block

With direct I/O, each append wrote the confirmed sectors of its first 4 KiB block again, and each start rewrote the last record.
A power loss during either write could damage confirmed data. Format 2 pads each record to whole blocks, and a start syncs the last
segment and evicts its cached pages instead of rewriting anything.

A flag in each sector marks a padded record, so that format 1 still replays. Probing both possible offsets was rejected without
being built: the block boundary can lie inside a format 1 payload, where a sender could place a forged record header.

Small commits now take up to eight times the log space, so the log's length also triggers a checkpoint.

Development builds (`opt-level` 1), on a 32-core machine with a load average above 30. `message_path --rate 1000 --duration-s 12
--account-count 5000 --writer-count 1 --memory-mib 16`, in three alternating pairs:

| | Bytes written per exchange | CPU µs per exchange | Commit p99, ms |
|---|---|---|---|
| Packed | 9,445, 9,551, 9,545 | 147, 148, 163 | 8.7, 2.9, 2.7 |
| Padded | 6,655, 6,626, 6,659 | 167, 151, 145 | 3.4, 4.6, 1.9 |

For the Raft log, six alternating pairs of the `commit_rate` example were useless: one build's rate varied up to 16-fold with the other
load. We then ran both builds at the same time, four times. Mean rows/s:

| Nodes, writers | 1, 1 | 1, 16 | 1, 256 | 3, 1 | 3, 16 | 3, 256 |
|---|---|---|---|---|---|---|
| Packed | 4,700 | 30,900 | 129,600 | 3,230 | 21,100 | 91,000 |
| Padded | 4,690 | 29,900 | 126,700 | 3,130 | 19,800 | 89,500 |

The padded build is 0 to 6% slower there, while single pairs differ by -14 to +10%. An idle machine was not measured.
