# An account of a decommissioned relay could not recover after a restore

## Symptom

The consensus and operator testers (models) found it. `account recover` failed with `account_not_found` for an account that was newer than the backup.

## Cause

Only homes reported routes, and a decommissioned one never does.

## Fix

The profile and the exported key hold the committed route. A recovery presents it if the directory's is absent or lower. The directory accepts
it from any client only if the route's home has not reported, and the stored route is absent or names a decommissioned relay. Without that
condition, a route that no home had learned of could take an account from the relay that serves it.

Cost: the last release cannot import a key that this one has exported.

Still open: a profile or export of an earlier release lacks the route, until the device logs in or exports again.

## Tests

`restored_state::account_of_a_decommissioned_relay_recovers_from_its_profile_or_key`, and a unit test of the condition. The simulator finds a
violation without it (`KeepServedRoutes`). Scripts: `directory-repair-forgets-account-of-decommissioned-relay` and `directory-restore-strands-account`.
