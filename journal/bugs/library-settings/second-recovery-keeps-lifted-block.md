# A second recovery kept a lifted block

**Found by** a tester of the fixes (a model).

**Symptom.** The phone blocks a contact, and the laptop lifts the block. The phone recovers the account twice before the laptop connects. The block is never withdrawn.

**Cause.** After a recovery, each known block got the time of the last fetch. For a block that the first recovery had only copied, that time outranked the lifting.

**Fix.** A block whose last observation is from an incarnation before that fetch keeps its time. A renewal after a recovery sends its own observation.

**Cost.** None, since a withdrawal [waits for silent devices](recovery-withdraws-block-of-old-device.md).

**Test.** `library-second-recovery-keeps-lifted-block`. A second recovery [by the lifting device](recovery-by-lifting-device-keeps-block.md) needed a further fix.
