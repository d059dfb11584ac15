# Each start read every restart record of the machine

**Found by.** Repeated runs of the system tests.

**Symptom.** Up to ten tests timed out, with a load of 250 on partly idle cores. That was first taken for competition with builds.

**Cause.** The removal of abandoned records read all files at each start of a process, and earlier test runs had left 79,000.

**Fix.** Only one start in an hour does that.

**Cost.** None. Each run of the tests still leaves its records in memory for 7 days.

**Test.** None of its own, because only the time differs.
