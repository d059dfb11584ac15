# L11: ENOSPC from one fsync deleted listed tables

**Found by** the tester who tried other projects' bug reports (a model).

**Symptom.** After the eighth fsync of a checkpoint had failed with ENOSPC, every start ended with `is damaged: Unrecoverable`.

**Cause.** `lsm-tree` syncs `current` again after renaming it, and keeps its old list in memory if that fails. The clean-up after a full disk
removed every new file that the list in memory lacked, although the list on disk named it.

**Fix.** After a full disk, the tree compares `current` with its version in memory. If the stored one is newer, it removes nothing, cancels its
compactions, refuses further updates and stops the node, as for any failed fsync. A retry would overwrite the stored list in place.

**Cost.** That case needs a restart. One window remains, by reading: a concurrent update that is already past its last check overwrites the
list, and a second failure during that write leaves a list with a wrong checksum. The next start reports that as damage. Closing it needs a change in `lsm-tree`.

**Test.** `full_disk_after_the_replacement_of_the_table_list_deletes_no_table_and_is_final` in `engine/tree.rs`.
