# A silent former home deferred a resend for four runs

**Found by** the tester of the later library fixes (a model), as a regression of [the search for an expiry](recovered-sender-offers-expired-message.md).

**Symptom.** A job that only runs `vireo send` resent a lost message in its sixth run instead of its second.

**Cause.** Each of the archive's first four attempts preceded the resend, and outlasted the 2 s of `close`.

**Fix.** Only the first attempt precedes it.

**Cost.** The resend can still come one run later than without the search.

**Test.** `only_the_first_attempt_delays_a_resend`, written after the fix. The tester's script counts runs that have a time limit, so it is not in the project.
