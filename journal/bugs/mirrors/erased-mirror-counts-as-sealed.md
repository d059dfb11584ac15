# L5: a start counted an erased mirror as sealed

**Found by** the storage tester (a model).

**Symptom.** With two mirrors and a quorum of 2, a damaged last log record and one erased mirror lost a confirmed message that the other mirror held.

**Cause.** `Startup::list_tails` took the answer "no such segment" for an empty log whenever the local log had reached the segment. One answer is enough
for that quorum, so the start did not wait for the intact mirror. The model allowed one faulty disk at a time, and so could not show it.

**Fix.** Such an answer counts only once every mirror has answered or is declared lost, and never while the local log is known to be damaged.

**Cost.** A start waits for `declare-lost` if one mirror is erased and another is down, or if its log is damaged and its only mirror is erased.
A mirror that was reverted to an older disk still counts at once, because nothing in its answer shows that. Receipts cover that case.

**Tests.** Two unit tests in `startup.rs`. `quorum_of_two_survives_an_old_disk_together_with_an_erased_mirror` searches the model exhaustively from
the state with both faults, for two and three mirrors, and finds the loss without `Condition::AnswersBeforeMissing`.
