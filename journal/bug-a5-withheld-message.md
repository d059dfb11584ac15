# A withheld message was not reported if its device was lost

**Found by** the device test, and scripted by the tester of the clients' leads (a model). A restored outbox sent an envelope that no device could
read. Its device was then lost, and no device of either account had an entry.

**Cause.** The sending device reported the failure itself, in a later envelope. That report was also false if the message had been read before the restore.

**Fix.** Each device of the recipient that lacks the message reports it to the sender's account. Sending no envelope and reporting at once was rejected:
it keeps the false report, and the report can still be lost with the device.

**Cost.** The report arrives only once the recipient reads its timeline, and the status is `delivered` until then.

**Remains.** A tester of the fix (a model) showed that a recipient of 1b487a5 tells only the sending device, so nothing is reported if that is lost first:
`clients-withheld-message-to-old-recipient-is-lost`. Before the fix, the lost device had the entry. A device of the sender without a copy gets one entry for each reporting device.

**Test.** `client::repair::withheld_message_is_reported_without_its_device_unless_it_was_shown`, which replaces the test of the immediate report;
`leads-client-withheld-message-is-not-reported`.
