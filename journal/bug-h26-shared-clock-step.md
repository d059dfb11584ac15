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

**Still open.** A wrong step that outlasts the delay, or during which the relay starts, does the same damage as before. The relay has no
third clock to tell it from a correction.

**Test.** `clock::tests::step_of_both_clocks_is_trusted_only_after_it_has_lasted` in `vireo-lease`.
