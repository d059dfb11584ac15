# A removed directory node rejoined, and could administer the federation

## Symptom

The operator tester (a model) found it. In `directory-removed-node-rejoins`, the node was a voter again after a restart.

## Cause

Replication and administration both accepted the federation's key, which every node keeps.

## Fix

Both now need the member key. It is the federation's key until the first removal, so an upgrade changes no file. After a removal, the leader
replaces it in three steps: all nodes accept the new key, use it, and refuse the earlier ones. An interruption or a concurrent replacement thus separates no nodes.

| Rejected | Why |
|---|---|
| A list of removed addresses | The node still holds the key, and can choose another address. |
| A separate administrator's key | It does not prevent joining, and an elected node decides anything. |
| One key for each node | An erased or restored node has no current list of keys, and `add-node` works without a running directory. |
| Only a known relay starts a repair, so that a removed node cannot forge a receipt | Built and undone. The tester of this fix (a model) showed two homes and a false `delivered`: the only relay with evidence was newer than the disks. |
| The new key in the Raft log | Backups would contain it, and a follower needs it to receive the log. |

Cost: a node that is down during a removal needs a copy of the key file. The test of the membership had ended with the removed node rejoining; it now copies that file first.

Still open: released relays and devices pin the federation's key, so every node must hold it. A removed node can pose as the directory to a client that
dials it, and forge the evidence that starts and decides a repair. A node that also obtains a relay mirror's files can decrypt them: the directory must be able to give their key to any exporter that its operator names.

A replacement of that key would be no fix for released programs: it is the federation's id, which every signature covers and every profile pins. A separate signing key needs a new federation file,
and a way to revoke it that reaches a client which dials only the removed node. The two `stolen_keys::removed_node_…` tests are expected to fail.

## Tests

`directory::operation::removed_leader_neither_rejoins_nor_administers_and_a_stopped_node_needs_the_new_key`, and an exhaustive test of two concurrent replacements.
