# A device without the copy showed one expiry twice

**Found by** a tester of the fixes (a model). It was a regression of [the search for expiries](../library-recovery/recovery-resends-expired-message.md).

**Symptom.** A third device read the archive's entry, could not decrypt the message's copy, and then showed the sender's report as a second `expired` entry.

**Cause.** Only the row of a sent message recorded that its failure had an entry.

**Fix.** The failures that precede their copy count too. This has no cost.

**Test.** `outbox::tests::failure_is_reported_once_on_a_device_without_the_copy`.
