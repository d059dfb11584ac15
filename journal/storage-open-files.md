# Blob garbage collection with bounded descriptors

`lsm-tree` merges the blob files that it rewrites through one open scanner each, and takes a fixed fraction of the stale ones. With
2,880 files and 1,024 descriptors the compaction failed, and failed again at each start. `tests/open_files.rs` reproduces it
with 300 files and 128 descriptors. That test first failed earlier, in plain reads: the descriptor caches had fixed sizes, 768 in all.

| Option | Result |
|---|---|
| A smaller fraction | Not built: no fraction is a bound. |
| A fraction computed from the file count | Not built: it is fixed when the tree opens, and reopening deletes files that iterators still use. |
| Caches that follow the process's limit | Kept. Reads, start-up and backups then pass, and the collection still fails. |
| A compaction filter that stores live values again | Kept. It reads through the descriptor cache. |

The filter costs one point lookup for each body in the tree, since it is not told a value's file, and one more compaction of the
index, since a file is deleted only by the compaction after the one that empties it. Its throughput was not measured.
