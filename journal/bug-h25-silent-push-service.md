# H25: one silent push service delayed all wake-ups

**Found by.** The core tester and the guards tester (models).

**Symptom.** With 1,024 devices on a service that never answered, a wake-up for another service waited behind them.

**Cause.** All requests shared 256 permits, which a silent one kept for 10 s.

**Fix.** An origin may hold 64 of them, and an account 8. Four silent origins with 32 accounts can still take all.

**Cost.** One service gets at most 64 concurrent requests: 1,280 wake-ups a second at 50 ms each, down from 5,120.

**Test.** The scripts `core-silent-push-service-delays-others` and `guards-silent-push-service-delays-all-wake-ups`.

**Regression.** The first version took the service's permit first. The tester of the core's fixes (a model) showed that requests which waited for
their account then held all permits of a working service: `core-waiting-wake-ups-hold-service-permits`. The account's permit now comes first.
