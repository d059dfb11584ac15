# A restored outbox reported a shown message as expired

**Found by** the clients tester (a model). A backup had a queued message, which the recipient then read. He blocked the sender or closed
his account, and the restored sender reported `expired`.

**Cause.** Only a restriction to earlier devices marked a message as possibly delivered. So the outbox checked for a restore only if the
recipient had a new device.

**Fix.** A detected restore marks the inherited messages, and their failure is `unknown`. An account's only device uses its gap check, which also marks the
queued messages with an idempotency key. Other devices ask for the last key of each flow. Restricting all of them was rejected: it withholds first messages.

**Cost.** With several devices, an inherited message waits for one more round trip, or two if it needs a prekey.

**Remains.** A later repetition of a forgotten idempotency key looks like a new message. The home never sees that key and the recipient refuses
every envelope, so all keyed failures are `unknown` after a detected restore. The bug remains for a restore that the home cannot reveal: one to before
a recovery, or with several devices one that is older than the delivery window, if the device has read nothing since.

**Test.** `client::outcomes::failure_of_an_inherited_message_is_unknown_only_after_a_restore`. `repetition_of_a_forgotten_idempotency_key_is_not_expired` passes, and its variant `_after_a_recovery` is expected to fail.

Status: tried and not fixed
