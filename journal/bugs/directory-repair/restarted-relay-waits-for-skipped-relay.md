# After a skip, a restarted relay waits for a relay that has none of its accounts (open)

**Found by** a reader of the simulator (a model), whose liveness check first lets a skipped relay report.

**Symptom.** After `repair --skip-missing`, a relay without a valid lease serves nothing until each skipped relay has started, is taken over or is declared lost.

**No fix is possible.** The running nodes are in the same state whether or not an account was recovered at the skipped relay. The rule without that wait [gave such an account two homes](unwitnessed-departure.md), as the simulator shows without `ReportLeaseGap`.

**Test.** `restarted_relay_serves_while_an_unrelated_relay_is_skipped`, expected to fail.

Status: tried and not fixed
