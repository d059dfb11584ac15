# O7: the dashboard was green during outages

**Found by.** An operator tester (a model), and confirmed by reading.

**Symptom.** It showed `serving` without the directory and during a stalled drain, `unavailable` on a healthy follower, old figures beside
its error, and nothing about the copies that the node hosts.

**Cause.** The badge depended only on `unavailable_reason`, and a failed refresh left the page as it was.

**Fix.** Any problem makes the badge `degraded`. New problems are a lease that has run down for 10 s, a stalled drain, a degraded mirror,
and a host quota above 75%. A caught-up follower is `following`. Tables that cannot be read say `unknown`, and a disconnected page hides its
figures. A leader's status lists the followers that do not answer, for the page and for `doctor`.

**Cost.** One more request for each refresh.

**Test.** `test_dashboard_reports_a_stalled_drain_and_a_directory_outage` and
`test_dashboard_shows_a_follower_as_unavailable_only_without_a_quorum`, and `test_dashboard_of_the_leader_reports_a_dead_follower`,
in Chromium.
