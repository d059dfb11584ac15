# A second restore lost a requested message

**Found by** the device test, and scripted by the tester of the clients' leads (a model). A device requested an unreadable message, acknowledged
it, and was restored. It then showed `already_read`. The sending device was removed, and its account got no entry.

**Cause.** A restored profile took every acknowledged entry for read. Only the sending device knew of the request.

| Option | Result |
|---|---|
| The sender's other devices store the requests that they see | Not built. No device survives a recovery from the key, and the false `already_read` stays |
| The restored device waits until the sending device confirms each replayed message | Not built. If that device is gone, every message read since the backup is reported |
| The device lists the requested entries in its own timeline before it acknowledges them | Chosen. The record outlives a restore exactly as the acknowledgement does |

**Fix.** A restored profile searches its timeline for these notices, and resumes each repair that no later entry has ended. This replaced three
inferences at the sender. The device checker lost the matching exemptions: `already_read` now needs an earlier reading in every case.

**Cost.** One envelope for each batch with an unreadable message. A restored profile downloads its entries twice.

**A regression.** The first version deleted those inferences. A tester of the fix (a model) showed that this lost a message that a device of 1b487a5 had requested:
`clients-request-of-old-release-is-taken-for-read`. They now apply unless an extension marks the notice as naming only shown messages.

**Remains.** A request that a device has made before its upgrade has no such notice, and counts as shown after a restore.

**Test.** `client::repair::restored_requester_resumes_only_a_pending_repair` and `restored_requester_tells_a_sender_that_has_lost_its_device_and_its_timeline`;
`library-second-restore-loses-message`.
