# A silent mirror hides the rollback of another (not fixed)

**Found by** the mirror model, during [a related fix](silent-mirror-hides-lost-copy.md).

**Symptom.** With two mirrors and a quorum of 1, only A has synced a commit. A returns with an older disk that still has the segment, and B is silent. The relay keeps confirming commits, although its
mirrors cannot restore it until A has a new copy.

**Cause.** A's short log looks like that of a mirror that lagged behind B, so B is assumed to have the rest.

**Attempt.** The first version of that fix counted each short log as a loss. It stopped commits for a whole copy after plain restarts of mirrors, and was undone.
A writer could compare the log with what A has acknowledged, but only for its own segments. That is not built.

**Test.** `rollback_within_a_segment_is_detected_while_a_lagging_mirror_is_silent` is expected to fail. The model's check of silent mirrors excludes this case.

Status: tried and not fixed
