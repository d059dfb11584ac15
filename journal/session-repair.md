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
