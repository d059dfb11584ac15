# After a repair, an older copy of an account was served, exported or deleted

## Symptom

Readers of the records (models) listed three cases. The simulator shows each once its condition is removed; none was shown on processes.

| Case | Cause | Fix | Condition |
|---|---|---|---|
| Two homes after `--skip-missing`, if the former home was fenced | The repair voids every release, so it became active again. | The fence waits for its destination's report. | `HoldFences` |
| The same, if it was taken over or had missed a claim | Nothing recorded that accounts may have left it. | Its snapshot does, and its return waits for all reports. | `HoldReturns` |
| A lost route made the old home delete its copy | Any peer's `RouteUpdate` ended a fence. | Only the destination's does. Another causes a read of the register. | `ConfirmRouteUpdates` |
| A repeated export replaced the account of a lost destination | Only the destination knew the route. | The exporter records the routes, and reports them to the next repair. | `ReportExportedRoutes` |

Letting other relays keep every route change was rejected by reasoning. A backup has no maximum age, so no bounded store is sure to have the route.

Cost: such an account or relay waits until the skipped relay starts, is taken over or is declared lost. An exporter keeps about 200 bytes for each exported account.

The first run of the conditions passed although one was not connected to anything: seed 1029 failed with and without it. The model had no late report
of a returning relay, for which a fence now waits. The test now requires that the seed passes with all conditions, and 8,000 seeds do.

The operator tester (a model) found two related stalls. A skipped former home could not report a move; the stored home now may. And the empty report of a relay
that had lost its disk ended stage 1 before a newer relay had arrived. Requiring a snapshot was my first fix, and stalled relays that were upgraded from 3adfe4f. A non-empty store counts too.

A reader of this fix (a model) found that a skipped exporter's record was ignored, and that a claim after the repair held its home needlessly. A repeated export now
first restores its routes to lost relays, whatever the record's age. Late routes to other relays stay refused, because those may have discarded the import.

Still open: if the only relay that knew of a move or recovery is declared lost, the former home serves its copy without a `reset` entry, which needs the account's signature.
A relay that has looked up a lost route delivers nothing to the account until that commits again.

## Tests

The conditions above, `restored_state::repeated_export_does_not_replace_the_account_of_a_lost_destination`, and three unit tests in `repair_tests.rs`. Scripts:
`operator-former-home-reports-late` and `operator-repair-ignores-late-unknown-relay`.

Their tester (a model) found two more cases: an [unwitnessed departure](unwitnessed-departure.md) and a [skipped exporter](skipped-exporter-ignored.md).
