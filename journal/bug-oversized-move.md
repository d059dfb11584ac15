# A move that did not fit its destination was retried for ever

**Found by** the tester (a model) of the fix that makes an [accepted move wait](bug-h10-fault-cancels-accepted-move.md) for disk space.

**Symptom.** Each attempt filled the destination's disk, which suspended its other accounts, and was then discarded. The user got no error.

**Cause.** The destination knew only whether its disk was full, not how much was free.

**Fix.** It compares the first chunk's estimate with its free space, and stores nothing if the account is larger. The device's next poll then ends the move
with `not_admitted` and both sizes. Without a device, the move keeps waiting, at the cost of one chunk for each attempt, because nobody would learn of a failure.

**What remains.** The move of `account recover` ignores the estimate, or a hostile home could prevent the recovery with a false one.

**Test.** `shares::move_that_exceeds_the_free_space_copies_nothing_and_fails_at_the_next_request` in the simulator.
