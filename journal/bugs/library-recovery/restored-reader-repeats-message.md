# A profile that is restored and also loses its home can show a message again

**Found by** a reader of the project's records (a model).

**Cause.** Until the read receipt reaches the sender, only the profile and the home's acknowledgement record that a message was shown. Both are lost here.

**Why no fix is possible.** Take a second run in which the device was lost just before it stored the message. The backup, the new home and the sender are in the same state in both runs,
and in the second the message must be shown or reported. Reporting it instead would make it both shown and failed in the first.

The runs differ only if the sender's home has a receipt before the message is shown. Then no device could read a delivered message while its sender's home is down. An earlier receipt
only shortens the window, and doubles the relays' messages.

The repetition has the message key of the first, and the sender gets a `resent` entry.

**Test.** `library-restored-reader-repeats-message` is expected to fail.

Status: tried and not fixed
