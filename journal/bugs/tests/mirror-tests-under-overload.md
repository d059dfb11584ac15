# Mirror tests failed on an overloaded machine (not fixed)

**Found by** runs of the system tests beside builds.

**The two tests `…_is_not_taken_over`** passed on one core beside 20 and 60 busy loops. Beside 200, they reached the timeouts of a command and of the harness, with a directory that had no leader. No run showed a
takeover. By reading, one is correct if the restart within either test takes longer than its `takeover_delay` plus 2.5 s.

**`mirrors::crash_points`** showed no failure on one core beside 12 and 80 busy loops, but most did not finish within the 5 minutes of that experiment.

**`relay_that_outgrows_its_mirror_…`** failed once, because of [a bug](../mirrors/released-mirror-keeps-segment.md) that is fixed.

No test was changed.
