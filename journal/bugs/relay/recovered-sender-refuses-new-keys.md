# A home that lags by over the delivery window refuses a recovered account's new keys (open)

**Found by** the tester (a model) of the [fix that causes it](retired-flow-expires-retry.md).

**Symptom.** The delivery window is below 5 minutes, and the home's clock is behind the directory's by more than that. For 15 minutes after a recovery, a key with the home's time gets `key_too_old`.
The library then raises its keys and delivers the message. An HTTP client must do the same.

**Cause.** By the directory's clock such a key is overdue, so its flow record may be retired.

**Why it stays.** The home cannot tell it from the retry of a delivered message, which it would report as expired. A refusal is the safer answer, so the fix stays.
A probe that returns the flow floor could tell them apart, but would report other senders' expired messages as `unknown`; that was not built.

**Test.** `recovered_sender_saves_a_new_key_at_a_home_that_lags_by_over_the_window`, expected to fail.

Status: not reached
