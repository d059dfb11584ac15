# A late wait for a delivered message failed

**Found by** the clients tester (a model). After the delivery window, `send --key --wait` failed with `key_too_old` if the sender had an unread entry.

**Cause.** An outcome that the home has dropped was derived only from the history, which a client that only sends never advances.

**Fix.** `wait_for_outcome` searches the unread entries for failures and gaps, without storing or acknowledging them. After a gap it returns `Unknown` instead of the error.
`get_status` still gives only the home's answer.

**Cost.** The call downloads the unread timeline. It stores all definite outcomes, so only an `Unknown` one repeats the download.

**Test.** `client::outcomes::dropped_outcomes_are_derived_from_an_unread_timeline`.
