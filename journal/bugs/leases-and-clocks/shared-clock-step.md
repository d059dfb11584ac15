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

**Third fix.** A reboot forgot the step, and took it for downtime. The leader now stores a shared forward step about a second after it has seen it, accepted or not,
and the next process continues the delay from its first renewal. If the clocks were corrected meanwhile, expiry is late by the time since the step, for one window.

**Still open** are a [step while the relay is down](clock-step-during-downtime.md), a [device that sends during a wrong step](device-blocked-after-clock-step.md), and a [wrong clock on the directory's leader](leader-clock-suspends-submits.md).

A backward step of both clocks delays expiry by its size. That is no bug: a deadline is a time on those clocks, and if the step is a correction, the monotonic clock would expire later messages early.

**Tests.** `step_of_both_clocks_is_trusted_only_after_it_has_lasted`, `accepted_step_delays_expiry_for_one_delivery_window` and
`stored_step_delays_expiry_after_each_restart_until_its_window_ends` in `vireo-lease`, `forward_step_of_a_trusted_clock_does_not_shorten_the_delivery_window` in the simulator,
and `clock_steps::reboot_after_a_step_of_all_clocks_expires_no_message_early`.
