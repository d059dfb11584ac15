# A second repair forgot a skipped relay that had been revoked

**Found by** a reader of the repair's code (a model).

**Symptom.** An account was recovered at a relay whose first start no report showed. A repair skipped that relay, and the operator revoked it. After a second restore, the former home served its older copy.

**Cause.** Only `SKIPPED_RELAYS` recorded that the relay may have started. No snapshot has that row, and each repair replaces it.

**Fix.** A skip also writes the relay's row of `UNKNOWN_DEPARTURES`, which its snapshot carries until its next lease. Such a relay counts as started. My first value, generation 0, also delayed the skipped relay's own return, which two unit tests showed.

**Cost.** A skipped and revoked relay that has really never started is missing in each later repair, until it is declared lost.

**Test.** The simulator's scenario `revoke_skipped_relay`, and its condition `RecordSkippedRelays`.
