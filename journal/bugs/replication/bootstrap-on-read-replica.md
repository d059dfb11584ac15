# Erased voters never joined a read replica after its forced bootstrap

**Found by** the operator tester (a model), who followed the documented restore with a read replica as the only survivor.

**Cause.** The members file records only voters, so no other node knew the survivor's address, and its new group had no member to dial.

**Fix.** A read replica that leads connects to its `peers` every four election timeouts. A starting node already asks every node that has connected to it,
so the start-up rules are unchanged. I did not extend this to every group with one voter: a rehearsed restore would then attract an erased production node.
A restore on a new machine therefore still needs its address in the others' `peers`.

**Cost.** Those connections, until the first voter has joined.

**Test.** `erased_voters_join_a_read_replica_after_its_forced_bootstrap` in `vireo-replication`.
`replication-force-bootstrap-on-read-replica` passes.
