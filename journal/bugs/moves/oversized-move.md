# A move that did not fit its destination was retried for ever

**Found by** the tester (a model) of the fix that makes an [accepted move wait](fault-cancels-accepted-move.md) for disk space.

**Symptom.** Each attempt filled the destination's disk, which suspended its other accounts, and was then discarded. The user got no error.

**Cause.** The destination knew only whether its disk was full, not how much was free.

**Fix.** It compares the first chunk's estimate with its free space, and stores nothing if the account is larger. The device's next poll then ends the move
with `not_admitted` and both sizes. Without a device, the move keeps waiting, at the cost of one chunk for each attempt, because nobody would learn of a failure.

**Second fix.** The move of `account recover` ignores the first estimate, or a hostile home could prevent the recovery with a false one. So it still waited for ever.
It now fails in the same way once its copy has really met a full disk, and the account exceeds the space that is free afterwards. It starts no recovery, because another relay may have room for the mail.

**Tests.** `shares::move_that_exceeds_the_free_space_copies_nothing_and_fails_at_the_next_request` and
`moves::move_of_a_recovery_that_has_filled_the_disk_fails_at_the_next_request` in the simulator.
