# The outbox of a backup that is over a year old can be shown twice

**Found by** the author of the list of promises (a model), by reading.

**Cause.** A recipient forgets a message id after a year, and a restored outbox sends its messages again under new keys.

**Fix.** After a year, the recipient keeps a digest of 8 bytes for each id. The profile grows by that for ever, even after `delete_history`. The sender could instead report a restored row of that age as `unknown`,
but a queued row has no trusted time: a device that is offline has only its own clock.

**Test.** `message_of_an_outbox_that_is_restored_after_a_year_is_shown_once`.
