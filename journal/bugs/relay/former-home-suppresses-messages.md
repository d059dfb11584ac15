# L19: a dishonest former home could make messages `delivered` that never appeared

**Found by** a review of the last release, which [narrowed it](../../former-homes.md) to the time until the recipient's home learns of the move.

**Symptom.** The former home delivers key 3 without key 2. The new home's key 2 then matched Deliver rule 1. This was reproduced in the
simulator, not on running relays.

**Cause.** The watermark proves that a higher key was appended, and not that this one was. Nothing that the device signs links a message to its predecessor.

| Option | Why not, or its cost |
|---|---|
| Accept no delivery without a fresh read of the register | Puts the directory on every message's path, and stops delivery in its outages. |
| [Probe](recovered-sender-false-delivery.md) after each move too | Exposes only a watermark above `transmitted_through`. |
| Search the timeline for the key | The cost has no bound. |
| Keep a hash of the appended keys at both homes | Needs both homes upgraded, and cannot say which key is missing. Each retirement, recovery and stay at an earlier release would have to restart it, or honest messages would become `unknown`. |
| **Index each retained message by flow and key, with the watermark that preceded it** | One more row for each message |

Only the last was built.

**Fix.** `recipient/message_index.rs`. A key strictly between a row's predecessor and its own key was not appended and never will be, so it gets `Expired`,
which every release understands. Only such positive evidence counts, so missing or damaged rows need no floor and no migration. Two shortcuts of the sender had the
same mistake: `Delivered` also resolved all earlier keys, and `Cancelled` all keys below its watermark. Each key now needs its own verdict.

The rows move with the account, which needs peer protocol 3. A link to an earlier release uses version 2 and omits them.

**Cost.** Each message adds a write, a deletion and about 110 bytes before compression; the effect on throughput was not measured. A lost verdict costs a retransmission.

**What remains.** The former home can still make a message expire. The answer is still `delivered` if the row is gone before the new home asks:
24 hours after all devices have read the later message, or if the recipient's home runs an earlier release. `skipped_message_is_not_delivered_without_the_index_row` shows that, as an expected failure. A message that only the
former home has transmitted, and for which the new home cannot reach the recipient until the deadline, appears and is reported as expired.

No complete fix exists. Without the row, the recipient's home is in the same state after a skip as after an honest delivery whose verdict was lost, and it must answer that retry with `Delivered`.
An earlier release cannot be changed, and state for each message must end at some time. A dishonest home can also export a message that it has saved with the status `delivered`, which nothing
at the recipient prevents. Keeping the rows longer, or a probe after each move, would narrow the case of a message that the new home has saved, at a cost to all honest traffic. Neither was built.

**Tests.** `sender_checks::former_home_cannot_suppress_a_message_during_a_directory_outage`, which was expected to fail, and `skipped_messages`. The model can remove
a `previous_key`, and then catches `no-skipped-key-check`, `cumulative-delivered` and `cumulative-cancelled`.

The fix hid the mutant `no-previous-key-check`, whose losses became reported expiries. The checker now also refuses an expiry before the deadline, unless a home has skipped a message.

Status: tried and not fixed
