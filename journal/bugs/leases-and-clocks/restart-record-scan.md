# Each start read every restart record of the machine

**Found by.** Repeated runs of the system tests.

**Symptom.** Up to ten tests timed out, with a load of 250 on partly idle cores. That was first taken for competition with builds.

**Cause.** The removal of abandoned records read all files at each start of a process, and earlier test runs had left 79,000.

**Fix.** Only one start in an hour does that. A `Cluster`, and a group of the replication tests, removes the records of its own ids and addresses when it is dropped.

**Cost.** For its nodes, a restart of `vireo dev` is like a reboot.

**Tests.** `abandoned_records_are_scanned_once_in_each_interval` and `testbed::dropped_federation_removes_only_its_own_restart_records`.
