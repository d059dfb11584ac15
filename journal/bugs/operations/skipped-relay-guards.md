# Commands discarded a skipped relay's accounts without `--discard-accounts`

## Symptom

The operator tester (a model) found it. After a repair had skipped a relay, `declare-lost --with-mirrors`, `decommission` and `reset` succeeded although it held unread mail.

## Cause

They count the relay's registers, which are incomplete until it has reported.

## Fix

The directory refuses the count until the relay or its exporter has reported. That also protects the commands of earlier releases.

## Tests

`restored_state::repeated_export_waits_for_the_skipped_destination` tries `decommission`. Script: `operator-loss-guards-ignore-skipped-relay`, also with `--decommission` and `--reset`.
