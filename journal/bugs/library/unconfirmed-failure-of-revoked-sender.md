# An `unconfirmed` entry for a revoked sender had no accepted cause

**Found by** the device test, at seed 9498: `failure has a cause`. With [seed 8442](../library-recovery/late-archive-causes-repair.md), it is one of two failures in seeds 0 to 9,999 at 3bfb58d.

**Symptom.** A device is restored and sends its outbox while another revokes it. The recipient, which was recovered and restored, cannot decrypt the messages. The remaining device reports them as `unconfirmed`.

**Cause, inferred from the code.** The log was not kept, and 48 further runs of the seed did not repeat it. The checker accepted that reason from a device with only a copy if the message preceded the recipient's recovery.
But a copy does not name the recipient's incarnation, so the device also offers those from after it. If the sending device is revoked before it has told the others `not_stored`, they report `unconfirmed`, as documented.

**Change.** The checker accepts that after any recovery of the recipient, if the sending device is removed or restored and no device has ever shown the message.
It already accepted `sender_gone` or `not_stored` in each such history, so it accepts no further loss.

**Test.** `copy_from_after_a_recovery_is_unconfirmed_once_no_device_has_its_message` shows that the library does this.
