# H25: one silent push service delayed all wake-ups

**Found by.** The core tester and the guards tester (models).

**Symptom.** With 1,024 devices on a service that never answered, a wake-up for another service waited behind them.

**Cause.** All requests shared 256 permits, which a silent one kept for 10 s.

**Fix.** An origin may hold 64 of them, and an account 8.

**Cost.** One service gets at most 64 concurrent requests: 1,280 wake-ups a second at 50 ms each, down from 5,120.

**Test.** The scripts `push-silent-service-delays-others` and `push-silent-service-delays-all-wake-ups`.

**Regression.** The first version took the service's permit first. The tester of the core's fixes (a model) showed that requests which waited for
their account then held all permits of a working service: `push-waiting-wake-ups-hold-service-permits`. The account's permit now comes first.

**Second fix.** Four silent origins with 32 accounts still took all permits. The origins that have answered their last request now have 256 permits of their own, which doubles the limit on sockets.
Dividing the existing ones would have let fewer silent origins delay a new one. The test is `silent_services_delay_no_wake_up_for_a_service_that_answers`.

**What remains.** An origin is known to be silent only after a timeout, and origins cost nothing. So with any bound on sockets, enough origins that answer and then stall delay the others,
by 10 s for each four. So do origins that answer just before the timeout; a shorter limit for the second pool would only move that threshold. The first wake-up for an origin can still wait behind silent ones. `services_that_become_silent_delay_no_other_wake_up` is the expected failure.

Status: tried and not fixed
