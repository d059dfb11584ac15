# Deleted ciphertext stays in a quarantined keyspace (not fixed)

**Found by** a reader of the records (a model), with [S20](deleted-bodies-in-logs.md).

**Symptom.** A deleted body outlasts the bound of 7 days on a node that keeps running with a damaged table. A mirrored relay replaces its store instead.

**Cause.** Removing a row means rewriting its table, which the damaged block prevents.

**Why it is open.** `lsm-tree` [cannot replace a single table](../../storage-damage.md), and a damaged table no longer tells where its bodies are. No change was built.

**Test.** `purge_removes_a_deleted_body_from_a_quarantined_keyspace` is expected to fail.

Status: not reached
