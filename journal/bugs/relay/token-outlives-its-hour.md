# S24: a token that was issued during a clock step outlived its hour

**Found by** the tester of the relay's leads (a model).

**Symptom.** A login while the clock was 400 days ahead gave a token that still worked two hours after the correction.

**Cause.** Its expiry and its check used the raw wall clock.

**Fix.** Both use the estimated time, as in [L9](../moves/clock-step-starts-recovery.md). A token that expires more than 70 minutes ahead is
refused, which covers those that an earlier release has issued. There is no further cost.

**Tests.** `clock_steps::step_changes_the_lifetime_of_no_token_or_invite`, and the unit test in `api/login.rs`.
