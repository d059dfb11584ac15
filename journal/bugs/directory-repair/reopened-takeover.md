# A repair reopened a complete takeover whose exporter had left

## Symptom

The core tester (a model) found it. The takeover stayed in `sealing`, and the next repair waited for the vanished relay.

## Cause

A repair restarted every export, also one that no relay would run.

## Fix

A complete takeover stays complete if its exporter is revoked, decommissioned or taken over. `take-over --exporter` can still repeat it, after the reports of all relays.

## Tests

`repair_leaves_a_takeover_complete_only_if_its_exporter_has_left`. Script: `directory-repair-reopens-complete-takeover`.
