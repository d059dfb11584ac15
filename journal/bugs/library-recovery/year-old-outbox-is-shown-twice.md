# The outbox of a backup that is over a year old can be shown twice

**Found by** the author of the list of promises (a model), by reading.

**Cause.** A recipient forgets a message id after a year, and a restored outbox sends its messages again under new keys.

**Fix.** After a year, the recipient keeps a digest of 8 bytes for each id. The profile grows by that for ever, even after `delete_history`. The sender could instead report a restored row of that age as `unknown`,
but a queued row has no trusted time: a device that is offline has only its own clock.

Any bound on the digests brings the duplicate back, also for a forgotten idempotency key, so the growth is listed as a known issue.
A linked device inherits only the last 100,000 ids and no digest. It can show such a message once, as [any device that was added since](restored-outbox-after-recovery.md) can.

**Tests.** `message_of_an_outbox_that_is_restored_after_a_year_is_shown_once`. `received_message_takes_no_space_after_a_century` and
`device_that_is_linked_a_year_later_shows_no_message_of_a_restored_outbox` are expected to fail.
