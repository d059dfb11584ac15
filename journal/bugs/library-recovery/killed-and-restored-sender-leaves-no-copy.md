# A device that is killed and restored leaves no copy and no report

**Found by** the clients tester (a model), once in a random run with three devices. Open.

**Symptom.** The recipient has a message that is in no conversation of the sender's account, and no device has a `SentMessagesMissing` entry.

**Cause.** A device queues the copy once the home has saved the message. A kill in between, and a restore, erase the only record that a copy is due.
The home's highest key reveals this only for an account's only device.

**Options, none built.** The home could keep each device's last key, which needs a write for each submit and a new kind of row in moves.
The device could have its copy saved before the message, which adds a round trip to each message and copies messages that are then refused.
The home could scan the device's flows at each start, but it cannot tell a message from a read receipt by a flow's last key, so many reports would be false.

**Test.** `client::restored_sender::message_that_is_saved_just_before_a_kill_and_a_restore_is_copied_or_reported` is expected to fail.

Status: not reached
