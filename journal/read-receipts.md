# Read receipts, and what a restored profile may fetch

## Problem

Repair trusted any addressee's device key for 30 days. A restored bot processed five orders twice, and a copy of a profile fetched four
messages that the phone had read and deleted. Nothing recorded that a message had been read. Receipts may add 5% to the relays' messages.

## Options

| Option | Cost | Result |
|---|---|---|
| A receipt envelope for each read, or at each `close` | Up to 100% more relay messages | Rejected without building it |
| Receipts only on other traffic | No envelope | Misses the last message of every exchange, and all messages of a reader who never replies |
| The restored device skips what its home says it has acknowledged | One notice for each sender | Has no window and works with earlier senders, but a modified client or a recovery bypasses it |
| Lists of ids in receipts | 16 bytes and three row writes for each message | Exact, but each lost envelope must be tracked |
| Key ranges | 41 bytes for each range, one row update for each message | Chosen, together with the skip and a token bucket for lone receipts |

**A range must not cover a message that the reader never saw.** The first design closed ranges at `reset` and `dropped` entries. That depends on
knowing every way to lose an envelope. Each header now names the end of the flow's previous key, in 8 bytes that were zero, and a range ends where that chain breaks.
Keys can decrease after a sender's recovery, so a range also names the sender's incarnation.

**A thief can add a device** and give it the tokens that the stolen device key can still read. So a receipt is stored with the reader's device list,
and also refuses devices that the list lacks.

**Skipping can hide a lost request.** An acknowledged entry was either shown or requested. The sender knows which, unless its own timeline has a gap; it then reports
`unconfirmed`. Resending instead would risk the duplicate.

**Earlier clients** turn an unknown notice into an `unreadable` entry. New notices therefore travel in an extension, with a harmless known notice in the ciphertext.

## Related decisions

**A device with a sent copy reports a loss, and does not resend.** It does not know the addressees, so a resend could give history to a new device.

**A restored outbox.** The earlier attempt withheld new messages, because a profile cannot tell rows of the backup from rows queued after the restore. The recipient can:
a known device to which the message is new says so, and the sender resends it to the others. The restore is detected with a submit whose `after` key cannot exist.
The home answers `key_out_of_order` or `after_not_saved` and saves nothing, so relays need no change.

**Sessions for each run.** Continuing a chain across runs needs a one-time token at the home, and so a relay change and a commit for each run. Deleting old sessions alone
would make late replies unreadable. A binary pickle would shrink a session about fourfold, by estimate, and keep the growth. Transient sessions bound it at three for each peer.
Each run still starts a session and uses a prekey.
With 20 contacts and 60 runs of `vireo send`, a profile has 60 sessions and 0.70 MB instead of 1,200 and 2.09 MB.

**Closure.** Only the home knew it, so the directory now stores a signed closure too. Closing makes one attempt, so that it still works without the directory.

## What the seeded device test found in this design

- A read message's offer ends without a change of status. With two devices that lacked it, each second answer started another offer, without end.
- A linked device inherited a repair before it had the sender's device list, and took the sender for gone.
- The sender's recovery lost a resend, and a second restore of the requester discarded the pending repair that would have asked again. The sender now repeats it.
- An unrequested resend to an omitted device failed when the new home had no prekey of it. The sender now offers the message, and the request carries the key.
- An addressee that was listed again after an offer could not request the message, and the sender waited for it. A change of the list now repeats open offers.
- Offers from several devices used all 8 attempts in the batch that also held a gap, which then ended the repair as `unanswered`. A gap now grants another attempt.
- A link approval or a queued job advanced the flow's key before the check for a restore, so a read message was encrypted for new devices. Both now wait for the check.
