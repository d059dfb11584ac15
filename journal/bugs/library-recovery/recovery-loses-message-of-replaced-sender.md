# A recovery loses a message without a report if its sender has replaced its devices

**Found by** a reader of the project's records (a model).

**Cause.** The content was only on the lost home and the lost device. The new device never knew of the message.

**Fix.** Open. Nobody can show the message, and these ways to report it were rejected without being built:

| Option | Why not |
|---|---|
| The new device lists the keys that its home has delivered | The home drops them after the delivery window, and has no message ids, by which a recipient confirms. Read messages would be reported as failed |
| An only device copies the ids to its own timeline | It doubles the relays' messages. The device then acknowledges those entries, which hides them from its successor |

The recipient's `reset` entry says that unread messages may be lost, but not which.

**Test.** `library-recovery-loses-message-of-replaced-sender` is expected to fail.

Status: not reached
