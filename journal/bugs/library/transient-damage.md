# Damage that the relay repairs made the library give messages up

**Found by** the tester of public reports (a model), with one flipped bit on a mirrored relay: 27 of 120 messages became `unknown`, although
the relay restored itself seconds later.

**Cause.** The submit queue took `data_damaged` for a final answer. The outbox's check for a restored profile took it for "not restored".

**Fix.** Both repeat the request. A submit is final only after 5 minutes of that answer on one connection. A relay that repairs itself restarts,
which starts the period again.

Making the code retryable everywhere was rejected: reads and moves must report damage that no mirror repairs, and a submit that is repeated for
ever would delay the device's other submits for ever.

**Cost.** With damage that stays, a message is reported 5 minutes later. Until then other submits wait for its backoff of up to 3 s, or
longer if over 512 such submits fill the window. The check for a restore has no such limit: its recipient's messages stay in the outbox.

**Test.** `submit_queue::tests::damage_is_final_only_after_the_retry_period_on_one_connection`, and `library-damaged-read-fails-message`.
