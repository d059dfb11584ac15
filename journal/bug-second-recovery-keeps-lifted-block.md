# A second recovery kept a lifted block

**Found by** a tester of the fixes (a model).

**Symptom.** The phone blocks a contact, and the laptop lifts the block. The phone recovers the account twice before the laptop connects. The block is never withdrawn.

**Cause.** After a recovery, each known block got the time of the last fetch. For a block that the first recovery had only copied, that time outranked the lifting.

**Fix.** A block whose last observation is from an incarnation before that fetch keeps its time. A renewal after a recovery sends its own observation.

**Cost.** A fetch no longer protects such a block if it was lifted and then [renewed by an earlier release](bug-recovery-withdraws-block-of-old-device.md) between two fetches.

**Still open.** If the lifting device fetches the restored block before the second recovery, it records a later block. It cannot tell that from a renewal by an earlier release, and keeping the block is the safer error.

**Tests.** `library-second-recovery-keeps-lifted-block`; `library-recovery-by-lifting-device-keeps-block` is expected to fail.
