# A recovery with a wrong clock let a delivered message expire

**Found by** the core tester (a model).

**Symptom.** The new home restarted with a clock that was behind, and the claim committed. A later, overdue retry of a delivered message got `expired` instead of `key_too_old`.

**Cause.** The [recovery bound](recovered-sender-retries.md) was computed from whatever the clock showed. A claim commits without a lease or a trusted clock, and also at an exporter.

**Fix.** Without both, the bound is stored as unsettled, and follows the clock. The account's expiry timer, which needs both and moves with the account, then settles it.
Postponing the activation would have stopped reads for as long as the clock is wrong, and an exporter never has a lease.

**Cost.** The 15 minutes in which a key that is out of order gets `key_too_old` start when the clock is trusted.

**Test.** `recovered_senders::recovery_bound_ignores_a_clock_that_is_untrusted_or_unchecked` in the simulator.
