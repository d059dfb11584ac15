# A message that was withheld from a recipient of 1b487a5 was not reported

**Found by** a tester (a model) of [an earlier fix](withheld-message.md).

**Symptom.** After the sending device was lost, neither account had an entry.

**Cause.** That release tells only the sending device.

**Fix.** The envelope has a token of zeros. That release then requests the message, and tells the sender's account when the repair fails.

**Cost.** None is known.

**Test.** `clients-withheld-message-to-old-recipient-is-lost`.
