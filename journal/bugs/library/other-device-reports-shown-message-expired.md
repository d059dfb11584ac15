# Another device reported a shown message as expired

**Found by** the clients tester (a model).

**Symptom.** A phone was killed after its home had saved a message. The recipient read it and blocked the sender. After a recovery the phone sent it again and reported `unknown`, but the laptop reported `expired`.

**Cause.** Only the sending device recorded that an earlier attempt may have been delivered.

**Fix.** The key of such an attempt ends with four fixed bytes, and every device takes its failure for `unknown`.

A mark in the copy was rejected: the home's entry can precede the copy. So can it precede a notice, unless the message waits for that.

**Cost.** One in 2^32 other expiries is `unknown`. Both devices need this release. Relays could already recognize such an attempt by its missing token.

**Test.** `outbox::tests::failure_of_a_resealed_message_is_unknown_on_a_device_without_its_record`.
