# Nodes advised a bootstrap that could destroy data

**Found by** testers (models), as a lead.

**Symptom.** An empty directory node without the member key logged that "a new group needs an explicit bootstrap", although its group was running. A single relay that was restarted
with `[replication]` before `replication enable` was told to bootstrap or to erase its only copy, and its empty peers to bootstrap. The only command of that name is `force-bootstrap`.

**Cause.** The messages described the library's states. A refused key looked like a stopped node.

**Fix.** A connection that closes after its handshake is reported as a refused member key, without other advice. The other two messages name `replication enable`.

**Cost.** A peer that is just stopping, or has too many connections, gives the same message for one round.

**Tests.** `removed_leader_neither_rejoins_nor_administers_and_a_stopped_node_needs_the_new_key`, and the last assertion of `tests/group/disks.rs`.
