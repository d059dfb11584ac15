# A message to a recovered account became `unknown` during a directory repair

**Found by** the history check, in 2 of 4 runs of a scenario with recoveries and restores of the directory.

**Symptom.** A message that was submitted long after its recipient's recovery was reported as `unknown`, and never delivered.

**Cause.** A restart empties the route cache, and so does the gap that a repair leaves in the change feed. The lookup then failed, so the flow used its
[stored destination](../../stored-destinations.md), or it returned the backup's route. Either can be an earlier incarnation, and a message that was transmitted to one must be `unknown`.

| Option | Why not |
|---|---|
| The directory refuses lookups during a repair | Leaves the failed lookup, and stops first messages until the repair ends |
| Take `Moved` as proof that nothing was appended | A repeated `Deliver` can get `Moved` after its original was appended |
| Probe before the first use of every route | A round trip for each cache miss of a healthy federation |

**Fix.** A route is *fresh* if it was cached within 2 s of a lease renewal, which a repairing directory refuses. Without a fresh route, a flow sends a probe before it transmits a new message.
A former home redirects the probe, which costs nothing. An answer makes the route fresh. Retransmissions need no probe, so a full disk delays no verdict.

**Cost.** One round trip and one commit for each route that is first used during an outage or repair. A relay of an earlier release answers no probe while its clock is wrong,
so such a flow also waits for that clock or for the directory.

**Tests.** `directory::repair::message_during_a_repair_reaches_an_account_that_was_recovered_after_the_backup`, and
`transmission::message_after_a_recovery_is_delivered_if_its_lookup_fails_or_is_outdated` in the simulator. With `--outdated-routes`, the model catches `no-destination-probe`.
