# H2: a relay whose disk hung looked healthy and was never taken over

**Found by** the core tester (a model), who delayed every fsync. A later core tester found that `take-over` refused a relay without a mirror for the same reason.

**Cause.** Renewals needed no commit, as in [L2](../moves/recovery-from-stalled-home.md), and readiness did not look at commits.

**Fix.** A renewal follows a commit, and a leader that has completed none for 10 s is not ready. With only that, `lease-hung-disk-renews-lease` passed,
because it accepts a failing `/readyz`, but my test failed: an overdue renewal makes the relay report its liveness, which restarts `takeover_delay`.
That report now follows the fsync of a temporary file. The mirror's status could not decide this, because a mirror can delay commits without failing.

An idle relay writes nothing, so it notices a hung disk only at its first write. Nobody waits for it until then.

**Cost.** One fsync every 1.5 s while renewals are overdue.

**Test.** `recovery::stalled_nodes::relay_whose_disk_hangs_is_silent_and_not_ready`.
`lease-hung-disk-renews-lease` now ends with a takeover, and `takeover-take-over-refuses-relay-without-mirror` passes.
