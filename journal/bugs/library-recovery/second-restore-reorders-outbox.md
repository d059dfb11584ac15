# A new message overtook the sealed ones of a restored outbox

**Found by** the clients tester (a model). A user restored an older backup, sent a message, and restored a newer one with 20 sealed messages. The next message overtook 16 of them.

**Cause.** The home refuses such keys one at a time. The outbox queued each refused row again, and meanwhile sealed later rows under keys that the home accepts.

**Fix.** It seals nothing for a recipient until the home has answered the messages that were sealed before the start of the process, or before a refusal.

**Cost.** One round trip for the first message to such a recipient.

**Test.** `outbox::tests::no_message_overtakes_a_sealed_one_that_the_home_refuses`.
