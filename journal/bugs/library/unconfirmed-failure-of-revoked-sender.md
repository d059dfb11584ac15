# An `unconfirmed` entry for a revoked sender has no accepted cause

**Found by** the device test, at seed 9498: `failure has a cause`. With [seed 8442](../library-recovery/late-archive-causes-repair.md), it is one of two failures in seeds 0 to 9,999 at 3bfb58d.

**Symptom.** A device is restored and sends its outbox while another revokes it. The recipient, which was restored too, cannot decrypt the messages. The remaining device reports them as `unconfirmed`.

**Cause.** Not found. The messages are reported, and it is open whether the reason or the checker's rule is wrong. The checker is unchanged.

**Test.** None. The seed depends on timing.

Status: not reached
