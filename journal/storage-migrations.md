# Converting rows in a replicated store

Raft replicates write batches, so logs, snapshots and backups all hold encoded rows. The options were compared by reasoning only.

| Option | Result |
|---|---|
| Each node converts its tables when it opens them | Rejected. Unapplied log entries would write old rows over converted ones, and a node cannot apply them before it knows that they are committed. |
| Decoders that accept both encodings | Rejected. Rows carry no version, and the old decoder would stay on the hot path for ever. |
| The leader converts through ordinary commits, with a cursor in each | Chosen. It needs no recovery logic of its own. |

The cost is that the group serves nothing meanwhile. Skipping damaged rows is deliberate: the manifest is already raised, so a
migration that failed on them would leave a store that no release opens.
