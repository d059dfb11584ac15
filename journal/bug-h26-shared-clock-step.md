# H26: a clock step that the home shared with the directory was trusted at once

**Found by** the history tester (a model).

**Symptom.** All servers were two days ahead for 5 s. A device that sent a message then got `key_in_future` for two days. A step of 400
days expired saved messages.

**Cause.** The relay compared its clock only with the directory's, and not with its own monotonic clock.

**Fix.** A step of both clocks by over 10 minutes is untrusted until it has lasted 5 s for each hour of its size, at most 10 minutes.
It must be accepted in the end: a real correction looks the same, and so does a virtual machine that was paused. A fixed delay would
be either too short for large steps or a long outage after each small pause. A confirmation by the operator would stop 400 relays
after a correction of a shared time source. The first version had a threshold of 5 minutes, which an existing test refuted: the directory
alone can move by 10 within the allowed skew.

**Cost.** After a pause that the monotonic clock does not count, submits wait: 40 s for 8 hours.

**Second fix.** Even a correct step is no time that a message has waited. For one delivery window after an accepted step, expiry, collection and the idle time of devices
subtract it. Suspending expiry for the size of the step would not do: the messages behind it would still be early. After a real pause, expiry is late by that pause.

**Still open.** A restart forgets the step, because it cannot be told from downtime. A device that sends during an accepted, wrong step still gets `key_in_future` afterwards.
I rejected a directory that ignores steps of its own clock: one paused virtual machine would then stop every relay's submits.

**Tests.** `step_of_both_clocks_is_trusted_only_after_it_has_lasted` and `accepted_step_delays_expiry_for_one_delivery_window` in `vireo-lease`, and
`forward_step_of_a_trusted_clock_does_not_shorten_the_delivery_window` in the simulator.
