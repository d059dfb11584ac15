# One skip does not end a repair if another relay has lost its disk

**Found by** a tester (a model) of the [fix that causes it](bug-unlisted-mirror-after-skip.md). Not fixed.

**Symptom.** After `repair --skip-missing`, the directory stays in stage 2 and decides nothing, so `directory declare-lost` fails too. `admin mirror declare-lost` on the erased relay ends it.

**Cause.** The erased relay waits for the skipped one, which may have become its mirror. It has reported in stage 1, so stage 2 waits for its routes.

**Rejected by reasoning.** Without the relay's wait, it loses saved messages again. Skipping it automatically would expire messages to its newer accounts without the operator's consent.

**Left to try.** Accepting `directory declare-lost` for a skipped relay in stage 2.

**Test.** `directory-skip-does-not-end-repair`, expected to fail.
