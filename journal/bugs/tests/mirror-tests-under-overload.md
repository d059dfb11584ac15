# Mirror tests failed on an overloaded machine (not fixed)

**Found by** runs of the system tests beside builds.

**The two tests `…_is_not_taken_over`** passed on one core beside 20 and 60 busy loops. Beside 200, they reached the timeouts of a command and of the harness, with a directory that had no leader. No run showed a
takeover. By reading, one is correct if the restart within either test takes longer than its `takeover_delay` plus 2.5 s.

**`mirrors::crash_points`** showed no failure on one core beside 12 and 80 busy loops, but most did not finish within the 5 minutes of that experiment.

**`relay_that_outgrows_its_mirror_…`** failed once, because of [a bug](../mirrors/released-mirror-keeps-segment.md) that is fixed.

No test was changed.

**A later check** ran the 64 tests of links, device connections, moves and drains four times at once, at a load average of 145. One of 256 failed: in `next_leader_completes_the_drain_of_a_replicated_relay`, the leader
lost its term before the test's command. That test now finds the leader again. Other tests that send a command to a leader that they found earlier have the same race.
The three `network-limit-collapse` scripts had a p90 of 36 to 243 ms in CI, against their limit of 5 s.
