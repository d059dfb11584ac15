# A mirror that becomes an exporter reads its copy (not fixed)

**Found by** the author of the list of promises (a model), [by reading](../operations/documents-contradict.md).

**Symptom.** In a takeover, a mirror learns the ids, sizes and times in its copy. Message content stays encrypted.

**Cause.** An exporter must read the store to move its accounts, and the directory prefers a relay that already holds the copy.

**Why it is open.** Another exporter would read the same data, and a federation of two relays has none. No change was built.

**Test.** `mirror_cannot_read_its_copy_in_a_takeover` is expected to fail.

Status: not reached
