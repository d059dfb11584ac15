# A restored outbox reported a shown message as expired

**Found by** the clients tester (a model). A backup had a queued message, which the recipient then read. He blocked the sender or closed
his account, and the restored sender reported `expired`.

**Cause.** Only a restriction to earlier devices marked a message as possibly delivered. So the outbox checked for a restore only if the
recipient had a new device.

**Fix.** A detected restore marks the inherited messages, and their failure is `unknown`. An account's only device uses its gap check, which also marks the
queued messages with an idempotency key. Other devices ask for the last key of each flow. Restricting all of them was rejected: it withholds first messages.

**Cost.** With several devices, an inherited message waits for one more round trip, or two if it needs a prekey.

**Second fix.** A later repetition of a forgotten idempotency key looks like a new message. The home never sees that key and the recipient refuses
every envelope. So a keyed failure is definite only while the profile can show that it has all of its keys:

| The evidence of a restore | Rule |
|---|---|
| Is deleted by a recovery | The profile trusts its keys only in the incarnation of its creation |
| Is a copy older than the delivery window, or an imported device's report of the highest key | The first login of a process searches the unread timeline for it. After 256 KiB or at a gap it assumes a restore |

Searching without that bound would delay the first message of a device that was off for a month by its whole backlog.

**Cost.** After a recovery, the account's earlier devices report every keyed failure as `unknown`, and encrypt a keyed message to a group for each member.
A device beside others that has sent nothing for a window takes one more round trip before its first message.

**Tests.** In `client::outcomes`: `failure_of_an_inherited_message_is_unknown_only_after_a_restore`, `repetition_of_a_forgotten_idempotency_key_is_not_expired`, its variant `_after_a_recovery`,
and `forgotten_idempotency_key_is_detected_in_the_unread_timeline`.

**Third fix.** A review found that a search that did not finish lost its evidence.

| Cause | Rule |
|---|---|
| The process stored the second device and ended | The property `was_only_device` stays until a check has covered that period |
| The reader or the scan passed a copy or the report | Both evaluate each entry as the search does |
| A page was damaged, or violated the protocol | The search assumes a restore |

Storing the search's cursor was rejected without a measurement: it needs a write at each open, and an old cursor reaches the bound in a profile that was never restored.
A gap that the reader or the scan passes before an interrupted check remains a known issue. The tests are in `client::copy_check` and `forgotten_keys`.
