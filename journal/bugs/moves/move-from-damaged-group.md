# A move from a group whose voters were all damaged never ended

**Found by** a developer (a model), as a cost of the [wait for a repair](recovery-claims-despite-possible-move.md). It was not shown on running relays.

**Cause.** A replicated source never reported damage, because another voter might have the rows.

**Fix.** A damaged leader [transfers leadership](../replication/damaged-leader.md) to an intact voter within seconds, which ends its term. So a group now has the timeout of a mirrored relay:
after 5 minutes in one term, it answers `Damaged`.

**Cost.** If the only intact voter is down for longer, the move fails and must be repeated. That of `account recover` becomes a recovery, as it did after its delay.

**Test.** `damage_is_reported_once_no_other_copy_has_repaired_it_in_time` in `vireo-relay`, which checks only the condition.
