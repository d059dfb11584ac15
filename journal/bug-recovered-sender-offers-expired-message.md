# A device that only sends resent an expired message

**Found by** the clients tester (a model).

**Symptom.** A saved message expires after its sender has exited, and both accounts are then recovered. The sender only runs `send`. The recipient shows the message, which the sender's account lists as expired.

**Cause.** The `Expired` entry is in the archive, which only an inbox read. The new home answers `unknown`, and such a message is offered and resent.

**Fix.** Without an inbox, a due resend first tries the unread archives, in their first four attempts. A resend that is cancelled for an expired message leaves that status; the first version replaced it with `unreadable`.

Holding the offers until the archive is read was rejected: a former home that is gone would then stop them all.

**Cost.** Such a resend can wait up to four times for a former home that does not answer.

**Limit.** If the former home is down, no device but the one that read the entry knows of the expiry, and the message is resent.

**Test.** `library-recovered-sender-offers-expired-message`, which also requires the status `expired`.
