# A former home served its old copy if only skipped relays knew of the departure

**Found by** a tester of an earlier fix (a model), with `directory-unwitnessed-recovery-has-two-homes`.

**Symptom.** An account was recovered while its home was down. After a restore that skipped the new home, the former one reported a message `delivered` that the recipient never read.

**Cause.** A return waited for skipped relays only if a reported snapshot showed the recovery or takeover.

**Fix.** The relay must instead have proof that there was none: a valid lease from before the restore, on the same mirror segment. No claim commits during a lease without
the home's knowledge, and a takeover seals the segment. A relay that starts a segment before it has reported therefore suspends its lease. One without a valid lease sends
`ReportLeaseGap`, and its return waits for every skipped relay. The segment's part covers a takeover of a relay that was only paused or cut off, which the test below showed too.

Trusting the snapshots of any relay that has kept running was rejected by reasoning: it cannot tell a stopped directory from one that it did not reach.

**Cost.** After `--skip-missing`, each relay that has restarted, lost its lease or changed its mirror serves nothing until every skipped relay has started, is taken over or is declared lost.
That includes a skipped relay that starts before another. A relay of an earlier release does not wait.

**Tests.** `skipped_relays::stopped_home_waits_…` and `paused_home_with_a_lease_waits_…`, and the simulator's conditions `ReportLeaseGap` and `SuspendAfterSwitch`. The script passes.
