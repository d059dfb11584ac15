# An offline device repeated a block that was lifted after the recovery

**Found by** the clients tester (a model).

**Symptom.** The phone blocks a contact and goes offline. The laptop recovers the account and then lifts the block. When the phone connects, the contact is blocked again.

**Cause.** After its first report, a device sent only new blocks, so the phone found no lifting.

**Fix.** After a recovery, a device sends every change of a block.

**Cost.** One notice for each lifting in a recovered account with several devices.

**Test.** `client::block_history::device_does_not_repeat_a_block_that_was_lifted_after_the_recovery`.
