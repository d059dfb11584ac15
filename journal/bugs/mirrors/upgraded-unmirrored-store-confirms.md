# An upgraded store without a mirror confirmed commits on one disk

**Found by** a tester (a model) of [an earlier fix](periods-with-one-copy.md).

**Symptom.** A store that 1b487a5 had served as `unmirrored` did not wait for its first copy after the upgrade.

**Cause.** The check for a store without a mirror missed the state in which that release leaves it.

**Fix.** That store waits too.

**Cost.** It is unavailable until its first copy is complete.

**Test.** `mirror-upgraded-unmirrored-store-confirms`.
