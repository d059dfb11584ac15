# A restore did not find a directory node at its new address

**Found by** the second operator tester (a model), with [a related bug](../mirrors/other-node-taken-for-mirror.md).

**Symptom.** A relay without a disk waited for a mirror that was running at another address.

**Cause.** Changes of address were followed only for relays.

**Fix.** A seal or a read follows a mirror to any current address of its key, if that node has data of its segments.

**Cost.** A mirror that has both moved and lost its disk needs `declare-lost`.

**Test.** `directory-restore-ignores-moved-directory-node`.
