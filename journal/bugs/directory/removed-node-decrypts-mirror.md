# A removed directory node can decrypt a mirror's files (open)

**Found by** the developer (a model) of the [member key](removed-node-rejoins.md).

**Symptom.** With its store and a relay mirror's files, the node reads the segments whose keys were deposited before its removal.

**Cause.** The directory must be able to give those keys to any exporter that its operator names, so every node can decrypt them.

**Not built.** Encrypting deposits with the member key. The node would still have the earlier ones, until every relay has copied its store under new keys.

**Test.** `removed_node_cannot_decrypt_the_keys_of_mirror_segments`, expected to fail.

Status: not reached
