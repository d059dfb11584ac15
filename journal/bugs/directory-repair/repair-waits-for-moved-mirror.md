# A repair never ended if a mirror had moved

## Symptom

The operator tester (a model) found it. A crashed relay waited for its mirror at the address in the backup, and so never reported.

## Cause

Descriptors were not restored. A relay published its own again only after a renewal, which a repair refuses.

## Fix

Snapshots have an extension with the descriptor. Publishing again in stage 2, as suggested, would not help with a mirror of the last release or one
that restarts during the repair. The extension is a row of its own and follows the old content in a relay's copy, so no stored row changes.

## Tests

`repair_restores_the_newest_descriptor_consents_and_policy_export` and `snapshot_without_an_extension_is_merged`. The simulator has no descriptors, and checks the
extension by its consents (`ReportExtensions`). Script: `directory-repair-waits-for-moved-mirror`.
