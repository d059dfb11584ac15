# A restore ignored a directory node that started late

**Found by** a tester (a model) of [an earlier fix](unlisted-segments-after-directory-restore.md).

**Symptom.** A relay that was restored together with the directory lost the messages that only that node held.

**Cause.** The search for unlisted segments skipped a directory node that did not answer.

**Fix.** An empty or old store waits for that node.

**Cost.** That start can wait for a node that it does not need, until `declare-lost`.

**Test.** `directory-late-directory-node-loses-unlisted-segments`.
