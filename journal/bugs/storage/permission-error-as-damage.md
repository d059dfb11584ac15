# O3: a permission error or a foreign file was reported as damage

**Found by** the tester who tried other projects' bug reports (a model).

**Symptom.** After one run as root, the service user's start reported `current is damaged: Permission denied`, and began to replace the intact store.
A temporary file of `rsync` among the tables gave `is damaged: Unrecoverable`.

**Cause.** The check of the table list turned every read error into damage, and `lsm-tree` has one error for a missing table and a name that is no number.

**Fix.** Only a missing file or a bad sector is damage. Other errors, and foreign files, stop the start with the file's name, and nothing is moved.

**Cost.** A start lists eight directories twice.

**Test.** `damage::foreign_or_inaccessible_file_is_named_and_is_no_damage` in `vireo-storage`.
