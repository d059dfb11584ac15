# After a late report, a deferred route replaced a serving home

**Found by** a reader of the repair's code (a model).

**Symptom.** A home had served since a repair. A skipped relay's report then moved one of its accounts. Once another skipped relay was declared lost, a deferred route took a second account from that home, with its newer messages.

**Cause.** The row of `EXPORT_HOLDS` means that a relay has not served since the repair, but each late route wrote it again.

**Fix.** Only the end of a repair writes that row, and a released one admits no deferred route.

**Cost.** None is known.

**Test.** The simulator's scenario `defer_route_of_serving_home`, and its condition `KeepServingHomes`.
