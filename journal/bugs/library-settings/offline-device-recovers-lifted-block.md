# A second recovery brings back a lifted block

**Found by** the tester of the later library fixes (a model), in 1 of 180 random block scenarios. Its script repeats it 7 of 7 times, and also on 016f423.

**Symptom.** The laptop blocks a contact. The phone recovers the account and lifts the block. The laptop's next command is `account recover`, and the block returns for good.

**Cause, from reading.** `collect_settings` stores the laptop's own block as if the answering home had it, so the block is dated after its lifting.

**Left to try.** Date only the blocks that the home has sent.

**Test.** `library-offline-device-recovers-lifted-block` is expected to fail. Since version 0.3.0 it has shown the bug in 9 of 10 runs, so it is listed as intermittent.

Status: not reached
