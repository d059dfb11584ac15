# A wrong clock on the directory's leader suspends all submits (open)

**Found by** a developer (a model) of the [fix for shared clock steps](shared-clock-step.md).

**Symptom.** Every relay distrusts its own clock until that one is corrected or another node leads.

**Cause.** Renewals carry only the leader's time. A relay sees the same after a pause of its own virtual machine, when its clock is the wrong one.

**Rejected by reasoning.** A directory that ignores its own steps would ignore a correction too. A transfer of leadership after a step would also follow each correction, and would have to outrank the rule that keeps leadership from a node that relays cannot reach.

**Not built.** A time from a majority of the voters.

**Test.** `wrong_clock_of_the_directory_leader_suspends_no_submit`, expected to fail.

Status: not reached
