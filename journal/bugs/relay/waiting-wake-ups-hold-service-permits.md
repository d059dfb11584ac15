# Waiting wake-ups held the permits of a working push service

**Found by** a tester (a model) of [an earlier fix](silent-push-service.md).

**Symptom.** Five accounts with devices on both a silent and a working service delayed another account's wake-up.

**Cause.** A request took its service's permit, and then waited for its account's.

**Fix.** The account's permit comes first.

**Cost.** None is known.

**Test.** `push-waiting-wake-ups-hold-service-permits`.
