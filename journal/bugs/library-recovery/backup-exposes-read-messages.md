# S15: a backup can fetch a read message before its receipt

**Found by** a reader of the project's records (a model).

**Symptom.** A backup recovers the account, and requests a message whose receipt has not been sent.

**Why no fix is possible.** The sender sees the same as from the device itself, if its home has lost that message unread. Refusing both would lose the unread messages of every recovery.
A receipt for each message would shorten the window but not close it, because a device can stop after it has shown a message. It would double the relays' messages.

**Test.** `old_copy_gets_no_read_message_before_its_receipt` is expected to fail.

Status: tried and not fixed
