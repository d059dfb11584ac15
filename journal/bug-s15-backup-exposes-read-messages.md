# S15: a backup or a restored outbox exposes read messages

**Found by** a reader of the project's records (a model). It is not fixed. In both cases, the party that decides sees the same state as in a case in which it must send the message.

| Case | Looks the same as | Refusing both would |
|---|---|---|
| A backup recovers the account and requests a message whose receipt has not been sent | The device, whose home has lost that message unread | Lose the unread messages of every recovery |
| A restored outbox sends a delivered message after a recovery has destroyed the flow's last key | An outbox that was closed during the recovery | Fail first messages, and withhold others from a recipient that now uses only a new device |

A receipt for each message would shorten the first window but not close it, because a device can stop after it has shown a message. It would double the relays' messages.

**Tests.** `old_copy_gets_no_read_message_before_its_receipt` and `restored_outbox_exposes_no_read_message_after_a_recovery` are expected to fail.
