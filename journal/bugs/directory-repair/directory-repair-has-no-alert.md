# A stuck directory repair raised no alert

**Found by** the operator tester (a model), who saw that the nodes are up and have a leader during a repair.

**Cause.** `deploy/alerts.yml` had no rule for `vireo_directory_repairing`.

**Fix.** It has one. This has no cost.

**Test.** `test_alert_rules_fire`.
