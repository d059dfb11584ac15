# After a failed write, a sender encrypted for a revoked device

**Found by** the tester of the clients' leads (a model), with a profile that refused writes for 0.7 s after a key query.

**Cause.** The outbox's transaction took the fetched list from memory and marked it as refreshed. The rollback discarded the list and kept the mark.
The list of the own account, which a login provides once, was lost in the same way.

**Fix.** After a failed transaction, both are passed to the next one. Clearing only the mark was rejected: if the second query gets no answer, the
sender continues with the stored list.

**Test.** `client::outbox::failed_write_does_not_discard_a_fetched_revocation`; `library-failed-write-encrypts-for-revoked-device`.
