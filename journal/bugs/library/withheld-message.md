# A withheld message was not reported if its device was lost

**Found by** the device test, and scripted by the tester of the clients' leads (a model). A restored outbox sent an envelope that no device could
read. Its device was then lost, and no device of either account had an entry.

**Cause.** The sending device reported the failure itself, in a later envelope. That report was also false if the message had been read before the restore.

**Fix.** Each device of the recipient that lacks the message reports it to the sender's account. Sending no envelope and reporting at once was rejected:
it keeps the false report, and the report can still be lost with the device.

**Cost.** The report arrives only once the recipient reads its timeline, and the status is `delivered` until then.

**A regression.** A tester of the fix (a model) showed that a recipient of 1b487a5 tells only the sending device, so nothing is reported if that is lost first:
`clients-withheld-message-to-old-recipient-is-lost`. Before the fix, the lost device had the entry.
The envelope now has a token of zeros. That release then requests the message unless it has shown it, and tells the sender's account when the repair fails. This one reads it as no token,
and so does the device test's decoder. A notice to the own account was rejected: a device that is added later cannot read it.

**Remains.** A device of the sender without a copy gets one entry for each reporting device.

**Test.** `client::repair::withheld_message_is_reported_without_its_device_unless_it_was_shown`, which replaces the test of the immediate report;
`library-withheld-message-is-not-reported` and `clients-withheld-message-to-old-recipient-is-lost`.
