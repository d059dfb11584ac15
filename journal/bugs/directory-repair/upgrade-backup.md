# A forced bootstrap from a backup of an earlier release started no repair

## Symptom

The operator tester (a model) found it with the backup that the upgrade steps prescribe. Newer accounts stayed `account_not_found`.

## Cause

A forced bootstrap was inferred from a change of the stored group id, and such a store has none. Nor has an empty one.

## Fix

A node that starts with a forced request first writes the file `forced-bootstrap`. Its first term starts a repair if that exists and the store
does not name the new group. The file needs no deletion, so no crash can lose or repeat the repair.

## Tests

`forced_bootstrap_of_a_store_without_a_group_starts_one_repair`. `restored_state::empty_store_is_refused_and_does_not_replace_the_report_of_the_newest`
bootstraps an empty directory. The simulator finds a violation without `RepairAfterBootstrap`. Script: `directory-restore-from-upgrade-backup`.
