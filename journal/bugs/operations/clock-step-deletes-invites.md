# O14: `invite list` and `invite create` deleted valid invites during a clock step

**Found by** the tester of the relay's leads (a model).

**Symptom.** After either command had run with a clock 8 days ahead, a new invite was refused as expired.

**Cause.** Both delete expired invites, and compared with the raw wall clock.

**Fix.** Invites use the estimated time, as in [L9](../moves/clock-step-starts-recovery.md). That alone left one case: before the first
renewal the estimate is the unchecked wall clock. Rows are therefore deleted only while the relay serves.

**Cost.** The commands answer `unavailable` on a relay whose clock has disagreed with the directory's since its start.

**Test.** `clock_steps::step_changes_the_lifetime_of_no_token_or_invite`.
