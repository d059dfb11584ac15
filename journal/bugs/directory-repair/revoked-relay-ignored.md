# A repair ignored a revoked relay

## Symptom

The consensus tester (a model) found it. The repair ended by itself, and messages to the revoked relay's newer accounts expired as `account_not_found`.

## Cause

The stages waited only for admitted relays. A revoked one could not have reported either: the query for its routes waits for a commit, which its mirror refuses.

## Fix

The stages also wait for a revoked relay that has ever started. It reads its routes directly from its store, if that contains its receipt.

Cost: each repair lists a revoked relay until it is decommissioned or taken over.

## Tests

`restored_state::revoked_relay_reports_its_routes_without_its_mirror` and a unit test. The simulator's walk with a stopped destination revokes it in half
of the seeds, and requires that the repair lists it. It finds a violation without `WaitForRevoked`. Script: `directory-repair-ignores-revoked-relay`.
