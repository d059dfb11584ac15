# A13: an account could block its own device notices

**Found by** the guards tester (a model).

**Symptom.** After `vireo contact block OWN_ID`, no device learned of a revocation, linking timed out, and sent copies were lost.

**Cause.** Deliver rule 6 applied the block to the account's flows to itself, which carry the library's notices.

**Fix.** The rule skips those flows. Refusing the request would not have covered the blocks that are already stored, and released
libraries repeat their stored blocks after a recovery, where a refusal would interrupt that. The own id can therefore still be listed as blocked,
without an effect.

**Test.** `accounts::block_of_the_own_id_discards_no_message` in the simulator.
