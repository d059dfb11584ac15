# A delivered message could be cancelled after a recovery

**Found by** the library tester (a model): `list_outbox` showed a message without a key, and `cancel_message` succeeded, although the
recipient had shown it.

**Cause.** Both took every queued row for one that was never sent, also a row that a recovery had [queued again](requeued-message-unknown.md).

**Fix.** Such a row is listed under its last key, and cannot be cancelled. Neither can a row that is known to come from a restored outbox.

**Test.** `outbox::tests::requeued_message_keeps_its_key_and_cannot_be_cancelled`; `library-cancel-succeeds-for-delivered-message`.
