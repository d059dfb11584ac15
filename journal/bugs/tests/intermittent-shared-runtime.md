# A test's federations stalled each other's proxies

**Found by** CI on an overloaded machine.

**Symptom.** `repeated_export_does_not_replace_the_account_of_a_lost_destination` failed because no connection to the directory succeeded for 10 s. Five tests of `move_crashes` had once failed with timeouts.

**Cause, inferred from the logs.** Connections to the proxy of a killed relay timed out too, so the proxies had stopped, not the directory. These tests run two federations on one single-threaded runtime,
and the other federation had ended. Dropping it waits for its processes and deletes its files on that thread. The stall was not reproduced.

**Fix.** `run_cases` gives each federation its own runtime, in these tests, the crash points, and one test each of restarts and damage. No limit, timing or assertion has changed.

**Cost.** One thread for each case.
