# A restarted group that waited for its second voter was taken over

**Found by** a tester (a model) of [an earlier fix](../replication/enable-deletes-mirror.md).

**Symptom.** The node ran and reached the directory, but counted as silent.

**Cause.** It reported its liveness only while it led, which a restart ends.

**Fix.** It also reports after a restart.

**Cost.** None is known.

**Test.** `takeover-restarted-waiting-group-is-taken-over`.
