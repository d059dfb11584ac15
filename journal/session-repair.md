# Repairing sessions

## Problem

The relays delivered, and the user got nothing: after a restored backup, after an import, on a device without prekeys at a new home,
and when the recipient registered just after the sender's key query. A recovery also emptied the sender's outbox without a report.

## Decisions

**Where entries come from.** Local entries would need positions of their own, and cursors would then differ between devices. So a
failure report is a message to the own account. The cost: a revoked device and a closed account get no entry.

**Requests are signed, not encrypted.** If both sides are restored, an encrypted request is as unreadable as the message. A fresh
one-time key in each request was considered and dropped: a second restore loses it, and strangers could evict real keys with
unreadable messages. The fallback key survives both.

**No reuse of ratchet keys.** Three options:

| Option | Result |
|---|---|
| Detect the restore, by inode or by the home's last key | Misses a copy over the same file, a disk snapshot, and an envelope that was transmitted but not saved |
| Let each Olm message key always encrypt the same secret, and salt the content key | Leaks no plaintext, but one ratchet key still protects two contents |
| Send only on chains that this opening of the profile has generated | Chosen. Costs a session for each run that sends without a reply in between |

The chosen rule would make a replying device wait for the peer's home, so every message carries its sender's fallback key.

**Message ids.** A restored outbox sends its rows again under new keys, so keys cannot deduplicate. With an id from the time of
`enqueue`, an envelope that was sealed before a recovery can also be sealed again instead of being reported. `key_too_old` stays a
failure, because its delivery window has ended and later messages may have overtaken it.

**The header is an extra wrapped key.** A new payload variant would make every message unreadable, without repair, on devices that
are not upgraded yet.

**No history for new devices.** The first version put "read through key K" into each message, and the sender refused new devices below K.
That was wrong twice: a reader who never replies protects nothing, and one device's high key refused another's delayed message. It
was also a read receipt. Only the home knows what has been read, so it hides those envelopes from a new device, and a request needs
the token in the envelope. Hiding them for every account broke programs on the API, which the load driver's `replace` event showed as a
violation of invariant 5. So the library turns it on for its own accounts.

**Messages lost in the recipient's recovery.** The recipient cannot ask a sender that it has never heard from.

| Option | Result |
|---|---|
| A receipt for each message | A read receipt, and an entry in the sender's timeline in normal use |
| Resend 30 days of content after a recovery | Uploads what was read, and earlier clients show it twice |
| The sender polls the device list, then offers ids | Chosen. 38 key queries for a recipient in 30 days, and 32 bytes for each offered message |

Offers reveal ids to every device, so the id no longer proves access to an envelope. The token does.

**A restored outbox can reach a new device.** We tried detecting the restore by the home's last key of the flow, and sending the queued
rows only to the devices that the backup knew. A profile cannot tell those rows from ones queued after the restore, so new messages were
withheld in about 2% of the seeded test's seeds. It was removed.

**Clients that only send.** Starting the inbox would acknowledge entries that no user has seen, which stops wake-ups and hides them from an
import. So these clients scan without storing, at the cost of a second download if they read later.

**Key queries for a dead relay.** A device does not know a recipient's relay, and a home stops reading at 128 unanswered queries.
Time until a first message to a healthy relay is delivered, while 1,500 wait for a dead one (debug build, busy machine, 8 samples):

| Change | Time |
|---|--:|
| 96 concurrent queries, fewest failures and newest message first | 2.5 to 6.4 s |
| The home also fails queries at once for a peer whose last one timed out | 0.19 to 0.47 s |

## Repair as built

A device that cannot decrypt a message stores an `unreadable` entry and, in the same transaction, queues a request to the sending
device. That device starts a new session from the fallback key in the request and sends the content again, for the requester alone.
Both devices drop their old sessions for sending and replace their published prekeys, because either may be a restored backup.
Requests, refusals and failure reports are *notices*: signed messages that are not encrypted, so they need no working session.

| The sending device resends | Otherwise |
|---|---|
| a message that the requester has not [read](../docs/encryption.md#read-receipts) | `already_read`, for the requester only |
| a message that it still has | `not_stored` |
| for 30 days after it was sent | `too_old` |
| to an active device for which it was sent or that has its token, at most 32 times a message, unless it has expired | `not_permitted` |
| to an account that is not blocked at its home at that moment | `undeliverable` |
| up to 64 MiB an hour to one account, then 16 MiB of messages up to 4 KiB, within the weekly total | it resends when the quota returns |

Requests, answers and resends count toward a weekly total: 100,000 envelopes for the accounts that this one has written to, and 50,000 for all
others. Each KiB of a notice counts as a further envelope. Each total has a reserve of the same size for accounts that have used fewer than 128.
A final reserve of 80,000 serves the requests and short resends of accounts that have used fewer than 4. A notice with over 1,024 ids is unreadable.

Each batch of resends is a `resent` entry on every device of the sender, with the requesting device and the message keys.
A sender that is restored to before a message reads its requests again. If such an entry follows a request, it [offers](../docs/encryption.md#lost-messages) the message instead of refusing,
and reports `not_stored` unless the recipient confirms it.

The library asks its home to [hide](../docs/client-api.md#websocket) from each added device the entries that any device has read, and with them their
tokens. So a new device gets the messages that were unread when it was added, and no history. A device acknowledges an unreadable entry once
its home has saved the request, or has not for 8 s on one connection.

A client that does not read its timeline scans it for requests, each minute and when it closes, and acknowledges nothing.

The requester asks again if the resend is unreadable, the request expires, either account is recovered, or a quarter of the delivery
window passes. A request in answer to an [offer](../docs/encryption.md#lost-messages) is not counted. The sender repeats a resend that expires. The requester gives up after 8 requests (`unanswered`, by default after 14 days),
or when the sending device is revoked or its account closed (`sender_gone`). Both accounts then get a `repair_failed` entry, as they do
after a refusal. A block ends the repair with `undeliverable`; a sender whose block stops the request itself gets no entry.
`close_account` reads the timeline, waits 3 s for resends, and ends the remaining repairs of its device with `undeliverable`. A closed account gets no resend but still sends notices, so each of its devices ends later repairs in the same way.
Content that arrives after `repair_failed` is still shown.

## Offers as built

A recovery loses the recipient's unread entries, and the recipient does not know who sent them. So the sending device fetches a
recipient's device list 10 minutes after its last message, then at doubling intervals of up to a day, for 30 days. When any list shows a
recovery, it sends an *offer*: the ids of its unconfirmed messages of the last 30 days. It also offers a message when a device reports that
it lacks it and has seen only a resend for another device.

| A device of the recipient | Result |
|---|---|
| has shown the message | It confirms that, and the message is offered again only to an addressee that reports lacking it |
| lacks it, and the message was sent for it | It requests it. The `message` or `repair_failed` entry has no earlier `unreadable` one |
| lacks it, and no active device may request it | The sender gets `repair_failed` with `unconfirmed` |
| neither confirms nor requests it within the delivery window | The same |

A device requests 256 offered messages of a sending device at first, and four more for each answer. If a repair ends without an answer, it
requests no further ones, and only the sender reports them.

A message with a read receipt is never `unconfirmed`; one without may have been read on a lost or restored device.

The sender's other devices check the recipient daily and offer their [copies](../docs/encryption.md#sent-messages), but never resend them. They report `unconfirmed` once every
device of the recipient lacks a message whose sending device is removed or was restored to before it.

A message may have been delivered already if it was unconfirmed when its sender recovered, or if it is in a restored outbox, which the home's last
key of the flow reveals. It is sent again without a token, and only for the devices that the profile had sent to before. If it is new to one of them,
it is offered to the other devices. If there is no such device, as for a first message, each device of the recipient that lacks it reports `unconfirmed` to the sender's account.
The key of each such attempt ends with the bytes `rept`, so that every device of the sender reports its failure as `unknown`.
A token of all zeros stands for none.
