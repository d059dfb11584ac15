# A device that only sends resent an expired message

**Found by** the clients tester (a model).

**Symptom.** A saved message expires after its sender has exited, and both accounts are then recovered. The sender only runs `send`. The recipient shows the message, which the sender's account lists as expired.

**Cause.** The `Expired` entry is in the archive, which only an inbox read. The new home answers `unknown`, and such a message is offered and resent.

**Fix.** Without an inbox, a due resend first tries each archive that has had no attempt. A resend that is cancelled for an expired message leaves that status; the first version replaced it with `unreadable`.

Holding the offers until the archive is read was rejected: a former home that is gone would then stop them all.

**Cost.** Such a resend waits once for a former home that does not answer, which can defer it to the next run of a short-lived process.

**Limit.** If that attempt fails, the message is resent, as [from a lost home](recovery-resends-expired-message.md).

**Test.** `library-recovered-sender-offers-expired-message`, which also requires the status `expired`.
