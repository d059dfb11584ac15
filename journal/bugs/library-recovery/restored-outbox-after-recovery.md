# A restored outbox can expose a read message after a recovery

**Found by** a reader of the project's records (a model).

**Symptom.** A restored outbox sends a delivered message again, also for a device that the recipient has added since.

**Cause.** The home's last key of the flow reveals a restore, and a recovery or the end of the delivery window deletes it.

**Why no fix is possible.** The profile and the homes are then in the same state as for an outbox that was only closed meanwhile. Withholding both would fail first messages, and
all messages to a recipient that now uses only a new device.

**Test.** `restored_outbox_exposes_no_read_message_after_a_recovery` is expected to fail.

Status: tried and not fixed
