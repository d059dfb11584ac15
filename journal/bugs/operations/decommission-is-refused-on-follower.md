# `decommission` is refused on a node that was stopped before the others

**Found by** the history checker, in the scenario `drain-replicated`. It repeated in 6 of 6 further runs.

**Symptom.** After a complete drain, all three nodes are stopped together. The command fails with `archives_remaining` on the first node, and succeeds on the second.

**Cause.** Since 2ec4995, the store must contain the relay's last receipt. The first node lacks the commits of the leader's final moments, so it cannot rule out an unread archive.

That check stays, because an old copy passed it before. The error names the remedy. The scenario, which only tries the first node, is unchanged and fails.

**Test.** None. Which node lacks a commit depends on timing.

Status: not reached
