# L4: `replication enable` deleted the mirror's copy while the group had one voter

**Found by** the consensus tester and the operator tester (models), independently.

**Symptom.** The disk of the first node was lost between `enable` and the arrival of the second. The relay exited with `rollback detected`, and all its mail was gone.

**Cause.** The group of one voter cleared the mirror register at its first term, and confirmed commits on one disk.

**Fix.** While the register lists a segment, `Replica::wait_for_term` returns no term of a group with one voter. Nothing is confirmed and no receipt is issued,
so the sealed copy stays complete. The register is cleared in the first term with two voters. The register itself is the durable state, so the rule holds after a restart.
The waiting node reports its liveness, because it renews no lease. My first version omitted that, and my second did it only while the node led, which a restart ends. The first also accepted `enable` during a backfill,
which the conversion ends, as the tester of this fix (a model) showed. The command now waits up to 15 s for a complete copy, and otherwise refuses.

| Rejected | Why |
|---|---|
| Keep the sealed copy, and serve | Commits after `enable` have one copy, and their receipts make the mirror's copy a rollback |
| Mirror the Raft log until the second voter arrives | A second commit path for a state that occurs once |
| Refuse `enable` until the other nodes run | It breaks the documented order, and leaves the time of the snapshot unprotected |

**Cost.** A mirrored relay serves nothing from `enable` until a second voter has its snapshot. The documents now start the other nodes first.
A group that an operator reduces to one voter with `remove` or `force-bootstrap` still serves from one disk, and `doctor` now warns of that.

**Test.** `mirrors::commands::new_group_keeps_its_mirror_and_confirms_nothing_until_it_has_a_second_voter`.
`conversion_model.rs` checks the rule's predicate in a small model of the relay's steps, and catches two mutants: a learner that counts as a voter, and a restart that forgets the mirror.
