# H33: the memory of a merge

**Found by** a reader of the records (a model), from a remark in [storage-compaction.md](../../storage-compaction.md) that each merge reads the blob file references of all tables.

**Method.** A scratch program built trees of `lsm-tree` 3.1.14 in which every table refers to every blob file, and measured the peak of the heap with a counting allocator. One run each:

| Blob files | Tables | References | Merge of two tables | Merge of all |
|---|---|---|---|---|
| 250 | 584 | 145,500 | 0.15 MB | 4.8 MB |
| 500 | 597 | 297,397 | 0.17 MB | 9.7 MB |
| 1,000 | 714 | 712,000 | 0.20 MB | 23.0 MB |

**Result.** Refuted for ordinary merges: they read the other tables' lists one at a time. The last merge of a sweep holds 32 bytes for each reference.

The largest relay of the target federation keeps about 1.9 billion entries for the default 24 hours. Assuming 25 bytes in a table and 500 in a blob file for each, that is 760 tables and 15,000 files, or 0.4 GB of its 16 GiB.
The figure grows with the square of the stored messages, so it would be 3 GB at 3 TB of bodies. That size was not run. Nothing was changed; `docs/storage.md` states the cost.
