# `delete_history` kept the plaintext of unsaved messages

**Found by** the library tester (a model). Ten seconds after its save, a message that had been sealed at the deletion was still in the files. A queued one
was also still in the conversation.

**Cause.** The outbox erased the content in an ordinary transaction, whose zeros stay in the write-ahead log. The deletion did not look at the queue.

**Fix.** A deletion records the last queued row. Messages up to it are marked as deleted when they are sealed, if the cursor was beyond the last entry.
A transaction of the outbox that erases content, or seals a copy or resend up to that row, schedules the truncation of the log.

**Cost.** At most one further truncation in 2 s.

**Test.** `client::erasure::deleted_messages_leave_the_files_once_they_are_saved_and_copied`; `library-delete-history-keeps-unsaved-messages`.
