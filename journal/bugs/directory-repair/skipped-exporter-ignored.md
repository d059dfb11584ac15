# A returning relay ignored the record of a skipped exporter

**Found by** a tester of an earlier fix (a model), with `directory-return-ignores-skipped-exporter`.

**Symptom.** A repair skipped a takeover's exporter and destination. The exporter reported late, the destination was declared lost, and the former home served its older copy without a report.

**Cause.** The directory refused the exporter's late routes, because a destination that starts may discard an import which the repair has voided. Only a repeated export presented them again.

**Fix.** The directory keeps the refused routes of a late report. It deletes them once their destination reports. If that is decommissioned instead, it applies them to the accounts of
relays that have not served since the repair, and returns wait for that.

Letting the exporter delay its report was rejected by reasoning: two exporters that are each other's destinations would wait for ever.

**Cost.** One directory row for each such account, of which each check of silence resolves 4,096. The script no longer waits until the exporter is ready,
because that [now waits](unwitnessed-departure.md) for the destination too.

**Tests.** `skipped_relays::return_does_not_replace_the_account_of_a_lost_destination_of_a_skipped_exporter`, and the simulator's condition `DeferRoutes`.
Its first scenario failed with seed 2228, where the record lacked a recovery. That is the open case of a [lost only witness](lost-witness-of-move.md), so the scenario now completes the record.
