# Idle imports from another source turned a lossless move into a recovery

**Found by** the core tester (a model), as a lead that the simulator confirmed.

**Symptom.** With 32 stalled imports from a dead relay, a move waited behind one import from its own, working source. When that import ended, the account was recovered without its unread messages.

**Cause.** A waiting move counted as idle if all of the partition's imports were, although it could now start.

**Fix.** It is not idle unless an import from its own source exists. That only delays a claim, by the time of its own attempt, so no safety rule has changed.

**Test.** `moves::idle_imports_from_another_source_start_no_recovery` in the simulator.
