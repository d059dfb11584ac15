# A recovery during a restart of the exporter discarded unread mail

## Symptom

The core tester (a model) found it. After the old home's lease had ended, `account recover` gave incarnation 2 if the exporter was down for 10 s.

## Cause

The claim delay counted an exporter only if it had renewed in the last 2.5 s. It treated the mirror of a takeover that is due in the same way.

## Fix

The delay depends only on whether an exportable copy is registered and when its takeover is due.

Cost: a recovery from a relay whose mirror has vanished too waits up to an hour longer, unless the relay is declared lost.

## Tests

`recovery_waits_for_a_takeover_whose_mirror_or_exporter_is_silent`. The simulator's exporter is never silent. Script: `move-recover-during-exporter-restart`.
