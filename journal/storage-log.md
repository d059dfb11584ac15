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
