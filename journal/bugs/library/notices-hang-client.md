# Fifteen notices hung a client at every start

**Found by** the tester of guards (a model): after 5 offers and 10 answers with invented ids, `vireo timeline` did not end.

**Cause.** Each offered id queued a request. Each id of an answer was then looked up in that queue without an index, inside the inbox's
transaction: 2 × 16,000 × 40,000 rows for one notice. A kill rolled the work back.

**Fix.** The queue has an index by message id. A notice with over 1,024 ids, which no release sends, is unreadable. Offers also
[queue fewer requests](repair-quota.md). A client that was stuck reads the same entries again after the upgrade, and passes them.

**Test.** `hostile_notices::lookup_of_an_id_does_not_scan_the_queue`, which counts SQLite's steps, and `notice_with_more_ids_than_an_offer_is_unreadable`;
`library-stranger-hangs-timeline`.
