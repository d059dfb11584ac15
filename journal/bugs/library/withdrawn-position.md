# A withdrawn position went unnoticed

**Found by** the clients tester (a model). An unmirrored home went back to a snapshot from a directory outage. A device that had read three later
positions got no error, and skipped the next message.

**Cause.** The check needed the answer to a subscription, but a relay refuses a cursor past its end, and the session reconnected until the timeline had grown.
`synchronize` accepted a history beyond the end. And only maintenance and `close` stored the receipt that would have exposed the rollback.

**Fix.** The receipt is stored in the transaction of the entries. The refusal reaches the inbox, and `synchronize` compares the end with the cursor from before its request.

**Cost.** One more row is written for each batch of entries.

**Test.** `client::interruptions::timeline_that_ends_before_the_history_is_an_error` and `reader_that_is_never_closed_stores_the_receipts_of_its_home`;
`library-withdrawn-position-is-not-detected`.
