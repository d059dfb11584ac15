# A repair lost a mirror's consent to export

## Symptom

The consensus and operator testers (models) found it. A stopped relay that the repair had skipped was never taken over.

## Cause

Snapshots omitted the consents, and a mirror reports its own once for each epoch. They also omitted the record of an earlier takeover by standby
policy. The simulator hid this, because it gave the consent again after each repair.

## Fix

Both are in the snapshot's extension, and the simulator no longer repeats the consent.

## Tests

`repair_restores_the_newest_descriptor_consents_and_policy_export`. Scripts: `directory-repair-loses-export-consent` and `directory-repair-loses-consent-of-stopped-relay`.
