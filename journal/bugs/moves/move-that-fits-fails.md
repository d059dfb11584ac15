# A move that fitted was cancelled for its size

**Found by** a reviewer (a model), by reading. I first judged it harmless, because the error stated the true free space. The core tester (a model) then showed it on real relays.

**Symptom.** An account needed over half of the destination's free space. After a restart of the source, or a disk that was full for a second, the device's next poll ended the move with `not_admitted`.

**Cause.** The [check](oversized-move.md) compared the account's size with what was free at the poll, when its own running or discarded copy occupied the disk.

**Fix.** A copy that progresses clears the recorded size. For 2 minutes, a discarded copy counts as free space; after a restart its size is unknown, so no poll fails in that time.
A copy that only the estimate has stopped resumes as soon as it fits, instead of after a backoff of up to 6 hours.

**Cost.** A move that really does not fit can fail 2 minutes later. That of `account recover` may fill the disk again meanwhile.

**Tests.** `discarded_copy_fails_no_move_before_its_space_is_reclaimed` and `running_copy_does_not_count_against_its_own_move` in the simulator's `shares`.
