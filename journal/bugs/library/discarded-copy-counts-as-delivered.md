# L21: a discarded sent copy had the status `delivered`

**Found by** a model that read the project's records. The simulator test below reproduces it.

**Symptom.** A home discards the copies of sent messages that would crowd out real ones. Their status was `delivered`. An API client's
message to itself with the same prefix got the same answer.

**Cause.** The discard is part of Deliver rule 7, whose verdict is `Delivered` and covers all earlier keys of the flow.

| Option | Why not |
|---|---|
| Keep the copies, or answer `RetryLater` | An account that only sends fills its timeline or its outbox, and the flow's device notices wait behind the copies. |
| Expire each | One report for each copy fills the timeline too, and no existing reason is true; released clients cannot decode a new one. |

**Fix.** Sender and recipient are one account, so the discard writes `unknown` into the key record in the same commit, and the verdict
keeps that status. It now agrees with the `unknown` entry that the timeline already had. The copy is still discarded, and still
recognized by its documented prefix.

**Cost.** One point read when a message to the own account is resolved.

**Test.** `accounts::discarded_sent_copy_is_not_reported_as_delivered` in the simulator.
