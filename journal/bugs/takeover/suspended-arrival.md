# A suspended incoming move kept a takeover from completing

## Symptom

The core tester (a model) found it. The takeover stayed in `exporting` with no remaining account.

## Cause

Only a timer that needs a lease resumes a suspended move, and an export has no lease.

## Fix

The exporter's periodic scan reads the register of each arriving account, whose value ends the arrival.

## Tests

The script `takeover-waiting-move-blocks-takeover`.
