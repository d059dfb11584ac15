# `delete_history` erased a message that waited to be sent again

**Found by** the tester of the clients' leads (a model). After a recovery, the account's other device got neither a copy nor a report.

**Cause.** The erasure spared only sealed rows, and this one had been [queued again](requeued-message-unknown.md). Its copy then had no content.

**Fix.** The erasure spares every row of the view `unsaved`.

**Test.** `outbox::tests::deleted_message_that_is_requeued_keeps_its_content_until_it_is_saved`; `library-delete-history-loses-sent-copy`.
