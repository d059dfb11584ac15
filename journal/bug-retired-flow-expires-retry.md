# A recovered sender's retry expired after its flow record was retired

**Found by** the core tester (a model).

**Symptom.** A delivered message's flow record was retired at its deadline. The sender was recovered at a relay whose clock was 2 minutes behind, repeated the submit, and got `expired`.

**Cause.** A [recovered sender](bug-recovered-sender-retries.md) refuses a forgotten key once it is overdue, and confirms a retirement only then. The two rules exclude each other only on one clock.

**Fix.** Within the recovery bound, a key without a record gets `key_too_old` from 10 minutes before its deadline, which is the most that two trusted clocks differ. A delay of expiry does not postpone that.

The tester suggested that a probe return the flow floor. That needs no clock, but it needs an upgraded recipient's home, and another sender's floor would turn messages that were never transmitted from `expired` into `unknown`.

**Cost.** A message from around the recovery that is first submitted in the last 10 minutes of its window is refused.

**What remains.** A new key must be accepted, so the margin shrinks for a delivery window below 20 minutes. With a window below the skew, the retry cannot be distinguished from a new key.
The tester's script has a window of 5 s, so the fix does not cover it. `retry_of_a_retired_key_does_not_expire_with_a_window_below_the_clock_skew` is the expected failure.

**Test.** `recovered_senders::retry_of_a_retired_key_does_not_expire_at_a_home_with_a_slow_clock` in the simulator.
