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

Still open: a removed node can [pose as the directory](removed-node-poses-as-directory.md), and [decrypt a mirror's files](removed-node-decrypts-mirror.md).

## Tests

`directory::operation::removed_leader_neither_rejoins_nor_administers_and_a_stopped_node_needs_the_new_key`, and an exhaustive test of two concurrent replacements.
