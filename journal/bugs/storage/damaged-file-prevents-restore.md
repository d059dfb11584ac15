# H8: an empty file or one flipped bit made every start exit

**Found by** the storage tester and the tester who tried other projects' bug reports (models).

**Symptom.** With an empty table or blob file, each start exited with `Invalid argument`. With a flipped bit in a table's list of blob files, each first
compaction panicked. The complete mirror was never used.

**Cause.** The seek to a short file's trailer gives EINVAL, which did not count as damage. The list of blob files has no checksum.

**Fix.** Both are damage when the tree is opened, as is a missing `blobs/`. The check decodes the list itself, because `lsm-tree` allocates for whatever count it reads.

**Cost.** One small read for each table with bodies at each start. A node without a mirror refuses to start, where it used to exit at its first compaction.
A bit that flips while the node runs still causes one exit, after which the start restores the store.

**Test.** `damage::empty_file_or_invalid_blob_reference_is_damage_when_the_store_is_opened` in `vireo-storage`.

**Still open.** A node exits once recurring damage has quarantined 190 runs. The table list of `lsm-tree` counts a level's runs in one byte, so a second quarantined level would only postpone that. I did not build it.
Each new damaged block pins a run, and dropping one would let older rows return. `store_keeps_running_with_recurring_damage` is expected to fail.

Status: not reached
