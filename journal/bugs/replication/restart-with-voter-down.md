# H15: with one of three voters down, a restart of another ended the quorum

**Found by** the reviewers of earlier issues (models), and shown by `restart-with-voter-down`.

**Cause.** Each start is treated as a rollback, and needs a leader or a report from every other voter.

**Fix.** A voter writes its highest vote and log id to a restart record on a memory file system, after the fsync and before the acknowledgement.
If a voter does not answer, the next process takes that as its recovery bound. An old disk cannot reach the bound, so it elects nobody.

Unreleased work had this record, valid for 5 minutes. That weakened a safety rule: a node that runs on a second machine and then returns to the first finds a
record that matches its old disk. With that move in the model, a committed entry is lost. But the second machine needed a bound too, so every voter gave it a report, or a
majority logged its barrier. The remaining voters therefore confirm that they have seen neither since the record, and no expiry is needed.

My first design counted every empty entry as a barrier. A new leader appends two by itself, so a leader's graceful stop would have voided its own record. Those two are exempt,
and a start takes its bound from the second of two barriers, which cannot be one of them. The unreleased record also omitted installed snapshots.

The tester of this fix (a model) showed with `replication-idle-voter-cannot-restart-with-voter-down` that the margin for the clocks' rates voided the record of an idle group within a minute.
A node that hears a leader now rewrites it each second. With five voters, a start's own barrier could overtake its request for a confirmation
(`lease-own-barrier-voids-restart-record`), so those requests now come first, which delays the start by one timeout if a voter is silent.

The first test below failed about once in 30 runs on a busy machine. I first suspected slow answers and a repeated barrier at the start of a term; log lines showed neither.
A restarted node that is elected is ready before its join, whose barrier then followed the other voter's stop. A leader whose membership is current now skips the join.

**Cost.** One `pwrite` for each append, not measured, and one more request and commit at each start. The group still waits for the missing voter after a reboot,
if both remaining voters restart together, if a start is interrupted after its first query, or if the other voter runs an earlier release.

**No fix is possible for a reboot.** Let A and B commit an entry while C is cut off. A then stops, and B boots from a disk that lacks the entry. B and C hold exactly what they would
after a plain reboot without that commit, so a rule that elects one of them loses the entry. That would break the promise that a node with an old disk needs only to be started.
`rebooted_voter_starts_while_another_is_down` is expected to fail.

**Tests.** `voters_restart_while_another_is_down_unless_their_machine_has_rebooted`, `restart_record_is_not_used_after_a_later_start_has_reached_the_other_voter`,
and `rollback_model.rs`, which catches five mutants of the record and its confirmation. `restart-with-voter-down` passes.

Status: tried and not fixed
