# L19: a dishonest former home can make messages `delivered` that never appear (open)

**Found by** a review of the last release, which [narrowed it](former-homes.md) to the time until the recipient's home learns of the move.

**Symptom.** The former home delivers key 3 without key 2. The new home's key 2 then matches Deliver rule 1. This is reproduced in the
simulator, not on running relays.

**Cause.** The watermark proves that a higher key was appended, and not that this one was. Nothing that the device signs links a message to its predecessor.

These fixes were designed, and none was built:

| Option | Why not |
|---|---|
| Accept no delivery without a fresh read of the register | Puts the directory on every message's path, and stops delivery in its outages. |
| [Probe](bug-l1-false-delivery.md) after each move too | Exposes only a watermark above `transmitted_through`, which the former home itself exports. |
| Search the timeline for the key | The cost has no bound, and a trimmed entry leaves no evidence. |
| Keep a hash of the appended keys at both homes, and compare them after a move | Would turn these messages into `unknown`. It changes two rows of a move and a verdict, so links would first need to negotiate a version and convert rows. |

The last is the one to try.

**Test.** `sender_checks::former_home_cannot_suppress_a_message_during_a_directory_outage` in the simulator, marked as expected to fail.
