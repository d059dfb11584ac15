# O2: `discard_copies` on an empty disk reported a rollback

**Found by** the operator tester (a model).

**Symptom.** The start exited with `rollback detected`, whose documented remedy deletes the mirror's complete copy.

**Cause.** With `mirror.enabled = false`, a start read the register only if its last commit was mirrored. An empty store has none.

**Fix.** An empty store reads the register too. With `discard_copies`, so do a store from before the first mirror and one that is too damaged to open, which had the same mistake.

**Cost.** The first term of a new relay without mirrors waits for the directory, as its lease already did.

**Test.** `mirrors::restore::empty_or_damaged_store_is_restored_before_its_copies_are_discarded`.
