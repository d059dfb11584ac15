# Partial parts instead of body files

Parts had two problems. They sent every body a second time, as many bytes as the log itself. And they read bodies in key order, which is one random
read each: 55 MB/s on a cold store, too slow to keep up with a large relay.

The plan was to keep bodies in time-ordered files of our own, with parts of the index alone. The mirror would get each sealed file (*shipped*), or keep the log that wrote it
(*retained*). That needs a new on-disk format, and new code for restart, restore, collection, backups and Raft snapshots. Neither variant was built, because two small changes
solve the same problems.

## Read in file order

A blob file is sorted by key, so a key range is one extent of each file. The reader collects the pointers of a range, sorts them by file, and reads 32 extents ahead. The installer
already accepted unsorted rows. `copy_rate 1000 900`, alternately, on a loaded machine:

| | Cold read, MB/s | Read and install, MB/s | Peak MiB, both stores |
|---|---|---|---|
| Key order | 83, 92, 70 | 134, 152, 116 | 408 to 420 |
| File order | 538, 445, 320 | 182, 178, 153 | 202 to 223 |
| **And the installer compacts on other threads, 32 runs at a time** | 410, 428, 402 | 373, 324, 387 | 206 to 234 |

The second column reads from the page cache. At full size an extent has only about 10 KB (computed), so the rate will depend on the disk's random reads.

## Omit the rows that the log has

A part that leaves out the rows last written after index F, followed by the log after F, gives the same state as a whole part. This is the cleaning of a log-structured file system, and
needs no pointers: the engine's sequence number dates each row. `coverage_model.rs` checks the rule for all histories of three commits and all sets of three parts.

If bodies are deleted before their log is dropped, the parts are nearly empty, which is *retained*. Otherwise the relay sends whole parts. Partial parts also let the log fill the whole limit,
since it can be cut a little at a time; whole parts would then take the copy to 3.1 times the store.

The model in `refresh.rs` gives the bytes of parts for each stored byte, over 20 mean lifetimes. These are simulated, not measured:

| Lifetimes | Log per stored byte | Whole parts | Partial, copy within 2.25x | Partial, within 3x |
|---|---|---|---|---|
| Within 30% of the mean | 1.6 | 1.40 | 0.25 | 0.00 |
| The same | 2.0 | 1.74 | 1.71 | 0.08 |
| From a tenth to three times the mean | 1.6 | 1.38 | 1.41 | 0.74 |
| The same | 2.0 | 1.76 | 1.75 | 1.03 |
| Nothing is deleted | 2.0 | 0 | 0 | |
| The same | 4.0 | 2.08 | **4.31** | |

We expected a gain in every steady state, and that was wrong. It has a cliff, and a real relay, which logs 2.2 KB and stores 1.1, is just on the wrong side of it unless a fifth of its store is garbage.
So a growing store sends 2.2 KB per exchange, but **a steady one sends between 2.5 and 4.1 KB** (computed), against a target of 2.6. *Retained* has the same cliff, since it keeps the same log. *Shipped* would send about 3.5 KB.
A limit of 3x would reach the target for uniform lifetimes; the limit of 2.25x was a requirement. The last row is the price of that bound while a store grows under mostly outbound traffic.

A restore replays a longer log, and so sorts more rows that are later overwritten.

The model has one part. With many, each may be as full as the present parts plus 15% of the store, which compounds within one rotation, so the peak is nearer 2.36x (computed).

## In a relay

`comparison/busy.toml` for 30 s at multiplier 0.8, with a standalone mirror for every relay. The store only grows. Other load delayed every run, which adds queued messages to the checkpoints.
The later build also has fewer commits, and a mirror that writes once.

| Bytes per exchange | Relay's disk | Log | Parts | Mirror's disk | Delivery p99 |
|---|---|---|---|---|---|
| Before | 4,827 | Not counted; about 2,930 | 3,010 | 9,164 | 2.1 s |
| After | 3,966 | 2,202 | 566 | 2,867 | 1.1 s |
| After | 4,682 | 2,141 | 0 | 2,162 | 14 s |
