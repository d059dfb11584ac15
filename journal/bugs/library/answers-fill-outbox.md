# Automatic answers to a stranger filled the account's outbox

**Found by** the tester of guards (a model): a stranger with a full timeline sent 600 offers, and the answers stayed in the victim's outbox until it
could send to nobody.

**Cause.** The weekly total counted envelopes, and an answer had up to 128 KB.

**Fix.** Each KiB of a notice counts as an envelope of the [total](repair-quota.md). The accounts that this one has not written to get about 50 MiB of ids
a week together, and 128 KiB each from the reserve.

Counting resent content as well was rejected: a contact that has lost a few hundred megabytes would not get them within 30 days. Resends are
bounded by 32 times what the application has sent to that account.

**Remains.** An outbox that an earlier release has filled empties only when those answers expire, because a device cannot withdraw a saved message.
Only the recipient's home can rule out its delivery. A reserve for other recipients at the home was not built: the quota is documented and tested as one for the account, and a client repeats
its whole window of submits after a refusal, so its queued answers would still hold back the rest. `messages_for_one_recipient_leave_outbox_quota_for_others` is expected to fail.

**Test.** `hostile_notices::answers_to_strangers_are_bounded_in_bytes_and_stop_no_other_repair`; `library-stranger-fills-outbox`.

Status: not reached
