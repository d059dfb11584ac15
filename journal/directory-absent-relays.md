# Repairs without skipping

**Problem.** `repair --skip-missing` ended a repair while a relay could still hold the only copy of a newer route. Every later return, export and fence then had to ask whether it concerned such a relay.
That took export holds, deferred routes, unknown departures and lease gaps, nine conditions in the simulator, and still left a loss and three stalls. A skip also gave little: a restarted relay waited for the skipped one anyway.

| What a skip was needed for | Now |
|---|---|
| A vanished relay with a mirror | `take-over` during the repair. Its exporter reports the routes *before* the repair ends. |
| One without a mirror, or one that never started | `declare-lost` during the repair |
| One that connects and never reports | `revoke`, then either. The delay of 24 h counts during a repair, and the relay's report cancels it. |
| No relay has kept its disk | `--confirm-relays`, which waives only that condition |

| Option for the takeover | Result |
|---|---|
| End the repair once the takeover is ordered, and keep the holds | Only renames the skip: an export that never succeeds leaves the same states. Rejected. |
| Take absent relays over automatically | A relay that has returned in the lost history would be exported from old mirrors. Rejected. |
| Start the takeover in stage 1 | A later snapshot can outrank its epoch. So stage 1 only records the request. |
| Export completely during the repair | Releases would need the repair's epoch. The exporter instead restores twice, which is rare enough. |

An exporter learns of its exports from renewals, which a repair refuses, and one without a lease cannot extend it. So it asks with `ListRepairExports` after each refusal, which also shows that it runs.
A refused renewal counts as contact, or a running relay would look silent, and it registers the relay's process, or a second copy could publish its addresses.

**A trap.** A repair does not wait for a revoked relay that has never started. But the first start can be among the lost decisions, so `revoke` would have been a skip. It now marks the relay as possibly started (`RecordPossibleStart`).

**Old stores.** A leader that finds a skipped, unreported relay starts a new repair. That needs no other code for the old states. Relays keep `ReportLeaseGap`, for a directory of ae6e30d.

**What it costs.** A relay that has lost its lease or its mirror waits for the repair, and so for the operator's decision about each absent relay. A hostile relay without a mirror can prolong a repair by 24 h in each stage.

## A late route from a relay that was taken over

**Problem.** Relay R activates an account with route v3, and that commit reaches no mirror. The directory is restored to v2. R's exporter reports without v3, so the source ends its fence and saves messages.
R returns and reports v3, which outranks v2. The source archives its copy, and R serves one without those messages. This is [still open](../docs/known-issues.md).

**Attempt**, in the two cores and the simulator, with two rules:

1. *Refusal.* The directory keeps the `REPAIR_TAKEOVERS` row of a relay whose exporter has reported. In that generation, `can_report_late` lets no route to that relay replace one that another relay can serve.
2. *Rollback.* A relay that compares its accounts archives each one whose register has a *lower* rank and another home. That needs a new input, because `Departure` and `Register` must ignore lower ranks, which can be stale.

Failures in 200 seeds of that scenario, by the order of R's return:

| Rules | Reports, then compares | Compares, then reports | Returns during a second repair |
|---|---|---|---|
| Neither | 200 | 200 | 200 |
| Refusal only | 200 | 200 (two homes) | 200 |
| Rollback only, after the report | 200 | 200 | 200 |
| Both, rollback only after the report | 0 | 200 (two homes) | 200 |
| Both, rollback at every comparison | 0 | 0 | 200 |

The last two rows also passed 200 seeds each of the repair and takeover simulations. They were rejected for these reasons:

- **The loss remains.** In a second repair, R's report is not late, so v3 wins. The refusal cannot outlast its generation, because that repair may have lost R's return and a valid move to R.
- **A node does not order the two steps.** `send_reports` and `supervise_return` are independent tasks. The fourth row therefore needs a return that waits for the report, and otherwise adds a second home.
- **The fifth row archives an account because the directory lacks its route.** By reading, a relay would do that to the only current copy if it compares before a report that the directory would accept, or during a restore that is not detected yet. Today a repair corrects both.
  The simulator only models the node's comparison, and no test on real processes was run.

**Not built.** The directory cannot give the source a higher rank, because only the account signs routes. The evidence must instead be stored with the copies, so that it outlasts a restore: the source records the generation in which a repair has ended its fence,
the destination records the epoch of its release, and reports carry both. A route whose release precedes that generation then loses in every repair, and the directory's answer names the account to archive. That changes the account's entry and `RestoreRoutes`.

**Two more designs, on paper.** The root cause is that R's own disk has an unconfirmed commit that the exporter's copy lacks.

| Design | Why it was not built |
|---|---|
| A start that ends such a takeover restores the store to the exporter's base | A checkpoint may contain the commit, so it needs a whole restore. The loss remains if the mirror's copy is gone by then. If R had changed mirrors in the lost history, the restore would delete confirmed commits, and nothing on its disk reliably shows that. |
| Activate in two commits. The first records the committed route, which an exporter reports, and the second follows its confirmation | This removes the cause. But it adds a commit and a mirror's round trip to the fence of every move. R must report the first commit only until it restarts, and an exporter only if no later boot follows it. |

The loss needs R to vanish within the milliseconds of one commit, a restore of the whole directory to before the move, a takeover during that repair, and R's return. The second design is the one to build.

## Two first routes

While decisions may be lost, the directory cannot know that a key has no route at a missing relay. The library signs one first route for each key, but HTTP clients and ae6e30d sign one for each relay that they try.
A lookup at the relay's API would have left a race with a pending registration. So the directory refuses a plain `Create`, and the relay repeats it as `RegisterOnlyRoute` if a session of version 4 has asked for it (`OnlyFirstRoute`).
Other clients wait for the repair, as they did in ae6e30d.
