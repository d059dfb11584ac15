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

## Two first routes

While decisions may be lost, the directory cannot know that a key has no route at a missing relay. The library signs one first route for each key, but HTTP clients and ae6e30d sign one for each relay that they try.
A lookup at the relay's API would have left a race with a pending registration. So the directory refuses a plain `Create`, and the relay repeats it as `RegisterOnlyRoute` if a session of version 4 has asked for it (`OnlyFirstRoute`).
Other clients wait for the repair, as they did in ae6e30d.
