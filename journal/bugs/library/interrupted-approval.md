# A link never ended if the approving process was killed

**Found by** a reader of the project's records, and scripted by the tester of the clients' leads (both models).

**Cause.** The approver listed the device at the home before its profile had any record of the approval. The new device waited without a deadline.

**Fix.** The profile stores the approval first, and the transaction that seals the keys removes it. Account maintenance seals the keys for a stored
approval whose device is listed. It never lists a device itself. The new device gives up 5 minutes after its code has expired.

Revoking the device at that time was rejected: a restored backup can hold the approval of a link that has completed.

**Remains.** If the approving profile is not used within that time, the device stays listed until it is linked again or revoked. It has a `devices_changed` entry.

**Test.** `client::devices::next_process_finishes_an_approval_that_has_listed_its_device` and `link::tests`; `library-killed-approver-hangs-link`.
