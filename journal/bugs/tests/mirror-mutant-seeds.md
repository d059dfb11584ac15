# The search for the mirror model's mutants had been widened

**Found by** a review of changed tests (a model).

**Cause.** Only the walks from seed 2,000 on have restart records. To reach those, each mutant got 4,000 seeds instead of 2,000, while the unchanged rules were checked on only 3,000.

**Fix.** The earlier mutants have seeds 0 to 1,999 again, and all are caught there. The five of the restart records, which no such walk can trigger, have 2,000 to 3,999. The unchanged rules pass all 4,000.

**Test.** `removing_any_condition_gives_a_violation`.
