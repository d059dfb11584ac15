# L10: a device that was added during a clock step counted as idle

**Found by** the core tester and the history tester (models).

**Symptom.** The home's clock was 400 days behind while a device was added. Entries that only another device had read were then dropped.

**Cause.** `write_devices` stored the raw wall clock as `last_active_at`.

**Fix and cost.** Those of [L9](../moves/clock-step-starts-recovery.md): handlers get the estimated time.

**Test.** `clock_steps::device_that_is_added_during_a_step_retains_its_unread_entries`.
