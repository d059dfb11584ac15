# A shared clock step during a relay's downtime expires messages early (open)

**Found by** the author (a model) of the fixes for a [shared clock step](shared-clock-step.md).

**Symptom.** The clocks of a relay and the directory both step forward while the relay is down. After its start, the step counts toward every deadline. The early expiries are reported.

**Cause.** A relay detects a step with its monotonic clock, which does not run without it.

**Why it stays.** Storing the step fixed a restart after it, but a step that no process has seen leaves the store and both clocks exactly as a long downtime does.
Not counting downtime would break every deadline after a real one. So no fix is possible if the directory was down too.
A directory that kept running could record its own steps and send them with each lease. That needs a replicated history of steps across elections, and was not built.

**Test.** `step_while_the_relay_is_down_delays_expiry` in `vireo-lease`, expected to fail.

Status: not reached
