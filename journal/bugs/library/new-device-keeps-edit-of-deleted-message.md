# A new device keeps an edit of a deleted message

**Found by** the device test, at seed 91: `no deleted plaintext`. It was the only failure in seeds 0 to 199, and a second run passed.

**Symptom.** A device is linked after a message's deletion, and keeps the content of an edit of that message.

**Cause, inferred from the log.** Another device had the edit in its outbox, and encrypted its copy for the new device before it read the deletion. That deletion precedes the
new device's first entry.

**Fix.** A device that has sealed or queued an edit sends the deletion notice again when it first reads it. That notice follows the edit in each
timeline. Devices that already have the deletion show no second entry.

**Not built.** A link could include the deleted ids. That changes the link's format, and misses a deletion that the approving device has not read.

**Limits, from reading.** The edit stays on the new device until the editing device reads the deletion. After `Scope::Account` the outbox still sends
a queued edit, so a device that is linked between the repeated notice and that edit's copy keeps it. Only the first notice of a message is repeated, so
`Scope::Everyone` after `Scope::Account` does not reach a new device of the recipient.

**Test.** `deletion_follows_an_edit_that_was_sealed_before_the_deletion_was_read`, on in-memory profiles. Without the fix, no notice is queued.
