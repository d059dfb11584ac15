# Old damage ended the wait for the repair of new damage

**Found by** a reviewer (a model), by reading. It was not shown on running relays.

**Symptom.** A source reports damage to a move's destination only after [5 minutes](move-from-damaged-group.md), in which another copy may repair it. After any earlier damage in the term, it reported at once, so `account recover` could give up a lossless move.

**Cause.** The wait counted from the term's first damaged export.

**Fix.** A gap of 5 minutes without a damaged export starts a new wait.

**Cost.** A later move of an account with permanent damage waits 5 minutes again before it fails.

**Test.** `damage_after_a_gap_waits_for_its_own_repair` in `vireo-relay`, which checks only the condition.
