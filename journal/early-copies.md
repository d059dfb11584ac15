# Saving a message and its copy, both or neither

**Problem.** A device copied a message to the account's other devices only after its home had saved it. If the device was lost, revoked or
restored in between, the recipient had the message, and the other devices had neither it nor a report. Separately, the home discarded
copies once unread ones filled half of the timeline.

| Option | Why not |
|---|---|
| The copy travels inside the message's submit | Each message needs its own copy, whose key is signed. The fair queue reorders recipients, so those keys would arrive out of order in their one flow, and Olm skips only 40. |
| The home appends the message's own envelope to the sender's timeline | No second upload, but a new kind of entry, which devices and relays of ae6e30d cannot read, and the same reordering. |
| Only the ids go first, and the content later | The loss is reported, and stays a loss. |
| The message waits for the copy's answer | One more round trip and commit in each send. |
| **The copy gets the lower key, and the message names it as `after`** | Chosen. Submit rule 6 already has this effect across flows, so no relay changes, and both leave in one write. |

So a saved message always has a saved copy. The reverse can fail: a device that is lost between the two submits leaves a copy alone. The other devices show
it as pending, like the sender's own outbox, and as `unknown` once that device is revoked or the window has passed. They must not take the missing failure entry for a
delivery, so a copy is *unconfirmed* until an outcome or a status follows. A device of ae6e30d lacks that rule; it errs only if it is also offline for the whole window.

A device that learns the delivery of an unconfirmed message tells the others too. Without that, a sender that stopped right after its early copy
left a device that was offline for the window with `unknown`, although a third device had seen the delivery. Such a report can name a key that the sender has since
replaced after a recovery. It first set the sender's row back to that key, so the outbox lost the row and reported a delivered message as `unknown`. The row now keeps its last key.

**Details that were not obvious.**

- `after` names one key. A message whose flow has an unanswered message from before the copy needs two, and waits for either answer. Many small batches
  would each cost a round trip, so the outbox seals no further batch while a copy is unanswered, and the batches grow instead.
- A short message now waits for the copies before its own. A batch therefore copies about 256 KiB and one message, instead of 2 MiB.
- Whether the own devices need a key fetch shows only after the messages are encrypted. The batch is then rolled back to a savepoint. Fetching first would
  claim a prekey for each attempt while the recipient's home is down.
- Confirming each save at once would add a fourth envelope to the three of a message. The outcome confirms it, and a review sends a status only for those that stay pending.

**Cost.** The command line of an account with two devices, in seconds: debug builds, alternately, on loopback of a busy machine. The newer build also has other changes.

| | ae6e30d | With early copies |
|---|---|---|
| 10 commands that send one message | 0.55, 0.54, 0.74 | 0.66, 0.66, 0.78 |
| 5,000 messages of 200 B | 1.03, 0.72, 0.82 | 0.79, 1.02, 0.98 |
| 100 messages of 100 kB | 1.15, 0.83, 1.03 | 1.14, 0.96, 1.61 |

A long round trip has not been measured. There, a device's first message in a minute waits one more for its own devices' keys, and a bulk send is limited to about 570 short messages in each.

**Discarded copies.** With bounded space and a device that never reads, the home must either stop the sender or drop copies. Stopping it was rejected before,
because a notifier with an idle second device would block. The sending device keeps the messages anyway, so the reader now requests the discarded range from it, 4 MiB at a time,
and only at the end of its timeline. A request for each `unknown` entry would have been quadratic, because every incoming message starts a new run.
