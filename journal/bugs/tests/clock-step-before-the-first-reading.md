# A leader's clock step counted before it had read the other voters

**Found by** CI: `wrong_clock_of_the_directory_leader_suspends_no_submit` read an offset of 0.

**Cause.** The step came 290 ms after the other voters had joined, before a poll had read their clocks. The median was computed at each use, so it was the leader's own clock.

**Fix.** Only a poll computes the median, and it reads the own clock before the list of voters. The test is unchanged.
