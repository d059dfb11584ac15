# A new device keeps an edit of a deleted message

**Found by** the device test, at seed 91: `no deleted plaintext`. It was the only failure in seeds 0 to 199, and a second run passed.

**Symptom.** A device is linked after a message's deletion, and keeps the content of an edit of that message.

**Cause, inferred from the log.** Another device had the edit in its outbox, and encrypted its copy for the new device before it read the deletion. That deletion precedes the
new device's first entry.

**Not built.** A link could include the deleted ids.

**Test.** None. The seed depends on timing.

Status: not reached
