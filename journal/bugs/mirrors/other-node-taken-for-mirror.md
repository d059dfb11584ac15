# Another node of a group was taken for a relay's mirror

**Found by** the second operator tester (a model), as three finds.

**Symptoms.** After a mirror's group had shrunk to another node, a start sealed that node, and dropped a delivered message that the real mirror held. A running relay registered its new copy under
the removed node's address, and could not restore it later. A directory node with a new address was never found, and `remove-node` advised deleting its files.

**Cause.** Every connection also dialed the only address of the mirror's descriptor, and did not say which had answered. All nodes of a group have one key. Directory nodes were not followed at all.

**Fix.** New segments use exactly the address that they register. Only a seal or a read follows a mirror, to any current address of its key, and only to a node with data of a segment that names the mirror.
The removal commands count every address of their key that no remaining node has. The tester suggested a persistent id for each `mirror/`. Segment ids do the same without a new format, also for older mirrors.

**Cost.** A mirror that has both moved and lost its disk needs `declare-lost`. A removal can name a relay that needs a node which was removed earlier.

**Tests.** `mirrors::commands::start_takes_no_other_node_of_a_group_for_its_removed_mirror`, and the testers' three reproductions.
The mirror model fails without `Condition::MovedMirrorHoldsCopy`.
Adding that showed a fault in the rule itself: a node that `ReleaseFormerMirrors` has removed from a segment still has its data, and stood for the mirror that remained.
A node now also needs the mirror's last segment, and records up to a base no longer count.
