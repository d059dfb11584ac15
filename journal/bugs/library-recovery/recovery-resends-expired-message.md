# A recovery made the outbox resend an expired message

**Found by** the clients tester (a model).

**Symptom.** A phone was killed after its home had saved a message, which then expired. After a recovery by the laptop, the phone sent it again. Both devices had an `expired` entry, and the recipient showed the message.

**Cause.** The outbox gave every unanswered message of an earlier incarnation a new key, without looking for the outcome of the old one.

**Fix.** It first searches the unread archives for that expiry, without storing their entries, and finishes a message that has one. Reading them into the history was rejected: a client that only sends does not read, and that can take minutes.

**Cost.** Messages to such a recipient wait for up to 5 s plus a few round trips, once for each recovery.

**Remains.** The former home may be lost or too slow, or the first process may end during the search. Without that home, the phone cannot tell this message from one that was never saved, which it must send:
the only other record is on a laptop that may be offline.

**Test.** `client::outcomes::message_that_has_expired_at_the_former_home_is_not_resent`. `message_that_has_expired_at_a_lost_home_is_not_resent` is expected to fail.

Status: tried and not fixed
