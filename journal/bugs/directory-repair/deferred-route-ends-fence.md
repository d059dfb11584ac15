# A late report ended a fence although its route was deferred

**Found by** a reader of the repair's code (a model), and shown in the simulator.

**Symptom.** An account moved twice while its first home was cut off but kept its lease. A repair skipped both later homes. Once the second had reported, the first served its older copy.

**Cause.** The fence waited only for its destination's report. That report had the route to the third home, which the directory [defers](skipped-exporter-ignored.md) until that relay reports too.

**Fix.** While such a route exists, the directory lists every other relay as unreported, so that each fence from before the repair waits. Returns and exports have waited for that relay already.

**Cost.** Unrelated moves that the restore has interrupted wait as long. If the third home is declared lost, the first still serves its older copy, as [without a witness](lost-witness-of-move.md).

**Test.** The simulator's scenario `skip_two_moves`, and its condition `HoldFencesForDeferredRoutes`.
