# A new device keeps an edit of a deleted message

**Found by** the device test, at seed 91: `no deleted plaintext`. It was the only failure in seeds 0 to 199, and a second run passed.

**Symptom.** A device is linked after a message's deletion, and keeps the content of an edit of that message.

**Cause, inferred from the log.** Another device had the edit in its outbox, and encrypted its copy for the new device before it read the deletion. That deletion precedes the
new device's first entry.

**First fix.** A device that has sealed or queued an edit sends the deletion notice again when it reads it. That left three gaps:

1. The edit stayed until the editing device ran again.
2. After `Scope::Account`, a queued edit could follow the repeated notice.
3. `Scope::Everyone` after `Scope::Account` was not repeated.

**Fix.** A link includes the newest 32,768 deletions that the approver has read. The new device reads on from the approver's cursor, so it gets every
later one from the timeline, and has none of the gaps. This had been rejected on the wrong assumption that it misses the deletions that the approver has not
read. The ids follow in parts without content, because ae6e30d refuses a longer state.

An imported device inherits nothing, so the repeated notice stays. It is now sent for each scope, and a device that has read a deletion puts no content of
that message into a copy.

**Limit.** An imported device has the edit until the editing device reads the deletion. It keeps one that the deleting device itself seals after `Scope::Account`,
if that has not read its own notice and a third device has.

**Test.** In `conversations/tests.rs`: `device_that_is_linked_after_a_deletion_erases_a_later_edit`, `..._a_later_copy_of_an_edit`,
`deletion_for_everyone_is_repeated_after_one_for_the_account` and `copy_of_an_edit_has_no_content_after_a_deletion_for_the_account`.
