# Deleted ciphertext stays on a full disk (not fixed)

**Found by** a reader of the records (a model), with [S20](deleted-bodies-in-logs.md).

**Symptom.** A deleted body outlasts the bound of 7 days if the live bodies of its file exceed the free space.

**Cause.** A purge copies those to a new file before it deletes the old one.

**Why it is open.** Overwriting a body in place would break the checksums by which a later compaction reads its file. No change was built.

**Test.** `purge_removes_a_deleted_body_without_room_for_the_others_of_its_file` is expected to fail.

Status: not reached
