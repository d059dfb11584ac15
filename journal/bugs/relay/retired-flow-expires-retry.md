# A recovered sender's retry expired after its flow record was retired

**Found by** the core tester (a model).

**Symptom.** A delivered message's flow record was retired at its deadline. The sender was recovered at a relay whose clock was 2 minutes behind, repeated the submit, and got `expired`.

**Cause.** A [recovered sender](recovered-sender-retries.md) refuses a forgotten key once it is overdue, and confirms a retirement only then. The two rules exclude each other only on one clock.

**Fix.** Within the recovery bound, a key without a record gets `key_too_old` from 10 minutes before its deadline, which is the most that two trusted clocks differ. A delay of expiry does not postpone that.

The tester suggested that a probe return the flow floor. That needs no clock, but it needs an upgraded recipient's home, and another sender's floor would turn messages that were never transmitted from `expired` into `unknown`.

**Cost.** A message from around the recovery that is first submitted in the last 10 minutes of its window is refused.

**Second fix.** A new key must be accepted, so that margin shrinks for a delivery window below 20 minutes, and the tester's script with its 5 s still failed. Both rules now also use the directory's clock,
whose offset each relay measures: a record is retired only once its key is overdue by that clock, and the retry is then refused.

Retaining each record 10 minutes longer was rejected, because collection would no longer follow a short window. Refusing such a window would end existing federations, whose window is fixed.

**Tests.** `relay-retired-flow-expires-delivered-retry`, and the `retry_of_a_retired_key` tests of `recovered_senders` in the simulator.

**What remains.** With such a window, the retry still looks like a new key if the directory's clock goes back between the two decisions, as after an election, or if the recipient's home runs an earlier release with a fast clock.
`retry_of_a_retired_key_does_not_expire_with_a_window_below_the_clock_skew` is the expected failure.

Status: tried and not fixed
