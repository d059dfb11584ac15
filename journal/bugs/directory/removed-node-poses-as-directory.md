# A removed directory node can pose as the directory (open)

**Found by** the developer (a model) of the [member key](removed-node-rejoins.md).

**Symptom.** A client that dials the node accepts its answers. The node can also forge the evidence that starts and decides a repair.

**Cause.** Released relays and devices pin the federation's key, so every node must hold it.

**Failed attempt.** Letting only a known relay start a repair was built and undone: it gave an account two homes if the only relay with evidence was newer than the disks.

**No fix for released programs.** The key is the federation's id, which every signature covers and every profile pins. A separate signing key needs a new federation file, and a revocation that reaches a client which dials only the removed node.

**Test.** `removed_node_cannot_pose_as_the_directory`, expected to fail.

Status: tried and not fixed
