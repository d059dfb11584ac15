# A24: one oversized message stopped both echo bots

**Found by.** The tester of client leads (a model).

**Symptom.** After a stranger's message of 244 KiB and one byte, both bots exited with `too_large` at every start.

**Cause.** Only the sender checked `MAX_CONTENT_BYTES`, so an application could receive what it could not send.

**Fix.** Longer content is an `Unreadable` entry, without a repair. The examples cut a reply to the limit, because a profile may already
hold such a message.

**Cost.** Another client's message of 244 to 256 KiB is no longer shown.

**Test.** `content_above_the_limit_is_unreadable_and_the_session_continues`, and the script `library-oversized-message-stops-echo-bot`.
