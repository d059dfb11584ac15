# A new device keeps an edit of a deleted message

**Found by** the device test, at seed 91: `no deleted plaintext`. It was the only failure in seeds 0 to 199, and a second run passed.

**Symptom.** A device is linked after a message's deletion, and keeps the content of an edit of that message.

**Cause, inferred from the log.** Another device had the edit in its outbox, and encrypted its copy for the new device before it read the deletion. That deletion precedes the
new device's first entry.

**Fix.** A link includes the newest 32,768 deletions that the approver has read. The new device reads on from the approver's cursor, so it gets every
later one from the timeline. The ids follow in parts without content, because ae6e30d refuses a longer state.

**Replaced.** In 8fbce974, the editing device repeated the notice. That left three gaps: the edit stayed until that device ran again; after `Scope::Account`, a
queued edit could follow the repeated notice; and `Scope::Everyone` after `Scope::Account` was not repeated. The link had been rejected on the wrong
assumption that it misses the deletions that the approver has not read.

An imported device inherits nothing, but misses only a deletion that every other device has read. Those put no content of that message into a copy, and
repeat the deletion after a received edit. Until one of them has read that edit, the imported device has it.

**Test.** `device_that_is_linked_after_a_deletion_erases_a_later_edit` and `..._a_later_copy_of_an_edit`. Both fail without the ids. For an imported device:
`edit_of_a_deleted_message_is_followed_by_its_deletion_for_an_imported_device` and `copy_of_an_edit_has_no_content_after_a_deletion_for_the_account`.
