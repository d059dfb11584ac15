# One delayed answer voided a voter's restart record

**Found by** the directory developer (a model), while looking for the cause of rare failures of `voters_restart_while_another_is_down_unless_their_machine_has_rebooted`.

**Cause.** A voter answers for how long it has seen no start of the caller, which compares that with its record's age when the answer arrives. A delay of the answer
thus counts against the record. The request for a report follows at once and makes every later answer negative, so the group waited for its missing voter.

**Evidence.** The test did not fail in about 1,700 runs, some with 40 processes on one core. In 720 logged confirmations, the margin went down to 128 ms, which a
stall on a busy machine can exceed. This cause of the earlier failures is therefore inferred, not observed.

The first suspect was a leader's own join, whose barrier would void the record. No leader sent one in 240 logged runs, and a test that counted those barriers passed unchanged.

**Fix.** The start repeats the request, up to 8 times, if the answer covers the age at the time of the request. What counts as a confirmation is unchanged.

**Cost.** None unless an answer is late.

**Test.** `delayed_answer_confirms_a_record_only_if_it_follows_the_last_start`.
