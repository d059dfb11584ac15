# L3: commands released a mirror that held the only second copy

**Found by** the operator tester (a model), and for `replication remove` by the tester who followed the directory leads (a model).

**Symptom.** A second after a drain had started, it printed `mirrored_relays: []`, and `decommission` succeeded, while the mirrored relay was
still copying its store elsewhere. The loss of that relay's disk then lost 100 delivered messages. `replication remove` advised deleting the same files.

**Cause.** `list_dependent_relays` released a mirror once a running relay's last segment named another. `replication remove` printed a fixed text.

**Fix.** A relay depends on a mirror while any segment of its register lists it. `drain`, `decommission`, `reset`, `directory remove-node` and now
`replication remove` share that rule.

The old exception had a reason: a complete mirror can keep an old segment listed for days, and with it every other mirror of that segment.
That happens with `mirror.count` above 1, and after a catch-up. Once its current mirrors are complete, a relay now removes the former ones
with the register operation `ReleaseFormerMirrors`. It drops and releases nothing while a current copy is known to be damaged.

**A failed attempt.** To avoid a new operation, I first let a relay write its copy again if an old segment listed a mirror that was draining. That left out mirrors that stop without a drain:
`rollback::restored_group_serves_nothing_…` failed, because `reset` was refused for a copy that nobody needed.

**Cost.** A drain of a mirror ends only with the copies. A relay of an earlier release can list a former mirror longer than it needs it; `--discard-copy-of` overrides that.
I found no safe way to release it automatically (`storage-old-relay-holds-drained-mirror`). Such a relay leaves the same register whether or not its new mirror is complete, and only it can decrypt the
labels that would tell. A mirror that stays from the old segment proves nothing either, because with a quorum of 1 it may lack confirmed commits.
One signal remains untried: such a relay trims its current segment only on a complete mirror. Using it needs upgraded mirrors, and a new request by which all of them release the former one.

**Tests.** In `mirrors::commands`: `drained_mirror_is_needed_until_…`, `removal_of_a_node_names_the_relays_that_it_mirrors`, and, for the release,
`drained_mirror_is_released_although_…`.
The mirror model now restores only from listed mirrors, and fails without `Condition::BackfillBeforeRelease`.

Status: not reached
