# A restored reader showed the repetition of a message that its device had read

**Found by** the clients tester (a model).

**Symptom.** Bob reads a message and is restored to before it, which makes it `already_read`. Its sender is restored too and repeats the idempotency key. Bob gets the message at a new cursor, under a new key.

**Cause.** The profile recorded the id of such a message only while an archive was unread.

**Fix.** It always does. The id now also removes the duplicate entry for a replayed resend, so a message that had arrived only as a resend is `already_read` too.

**Cost.** If the notice of a request is missing, as before an upgrade, a resend that arrives after the restore is no longer shown beside the `already_read` entry.

**Test.** `client::restored_sender::restored_reader_does_not_show_the_repetition_of_a_message_that_its_device_has_shown`.
