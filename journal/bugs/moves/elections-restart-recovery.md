# Elections restarted a recovery's wait

## Symptom

A reader of the records (a model) listed it. With an election within each lease, a claim against a vanished home never committed. It was reproduced on the production rules with a manual clock, not on processes.

## Cause

A claim's notice holds the end of the lease on one term's monotonic clock. The next leader knew nothing of that clock, and waited for a whole lease.

## Fix

Each repeated claim stores the term's time. The next leader subtracts it, and moves the notice to its own clock. The time between the terms is not
counted, so the wait is never too short. A repair discards the stored times.

Cost: one small write for each repeated claim, and one row for each term with a claim.

Still open from the same row: the [limit of 64 archives](archive-limit.md) at one relay.

## Tests

`elections_neither_restart_nor_shorten_the_wait_of_a_claim`. The simulator finds a violation without `ContinueClaimWait` or `CountTimeOnce`.

## A claim that a restore loses

The new home repeats it without the user (`recovery_whose_claim_a_restore_loses_commits_without_another_request`). If that relay vanishes first,
the old home keeps refusing the account, and that stays. It has acknowledged the claim, which may have committed, so serving again could make it a second home.
Without the restore, the account would be at the vanished relay, and its user would have to recover again too.
`home_that_has_recorded_a_lost_claim_lets_the_next_recovery_commit_at_once` shows that this takes seconds, at the old home or another.
