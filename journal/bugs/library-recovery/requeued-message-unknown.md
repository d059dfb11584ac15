# A message that was sent again after a recovery was reported as unknown

**Found by** the library tester (a model). The sender recovered its account with a sealed message in its outbox, while the recipient's home
was down. The message was delivered, and the sender had two `unknown` entries and that status for good.

**Cause.** A recovery moves a sealed row back to the queue. Four places took "not sealed" for either "saved" or "never sent": the outcome poll,
the [erasure](requeued-message-erased.md), and [the listing and the cancellation](requeued-message-cancelled.md). The poll asked the new
home for the old key, and the second sealing kept that answer.

**Fix.** The view `unsaved` of profile format 6 is the one definition of "still in the outbox". Such a message is not polled, and an `unknown` for
it is not stored. A second sealing resets every status except `delivered`.

Deleting the sent record at the requeue was rejected: it holds the deletion mark and the earlier resends.

**Cost.** One more index on the queue.

**Test.** `outbox::tests::requeued_message_is_neither_polled_nor_reported_under_its_first_key` and
`resealed_message_is_polled_whatever_the_status_of_its_first_key`; `library-recovery-reports-resent-message-unknown`.
