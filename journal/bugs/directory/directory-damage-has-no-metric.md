# No metric showed damage in a directory node's store

**Found by** the operator tester (a model).

**Symptom.** After a backup had failed on a flipped bit, the node was ready, and no metric or alert reported the damage.

**Cause.** Only relays export `vireo_damaged_reads_total`.

**Fix.** A directory node exports `vireo_directory_damaged`. It has its own alert, because the remedy is not a relay's.

**Cost.** None.

**Tests.** `node_reports_a_damaged_route_in_a_metric`, and `alerts_test.yml`.
