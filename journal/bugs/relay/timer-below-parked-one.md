# A timer that was added below a parked one did not fire

**Found by** the core tester (a model), by reading. It was not shown on running relays.

**Symptom.** An overdue message to an unreachable home could stay unexpired until a restart.

**Cause.** While a timer waits for its rows, reads of its queue start above its key. The queue then resumed from the due time at which it was parked, which can be above a timer that was added meanwhile.

**Fix.** A new timer lowers that time too. It costs nothing.

**Test.** `timer_that_is_added_below_a_parked_one_is_read_after_the_load` in `vireo-core`.
