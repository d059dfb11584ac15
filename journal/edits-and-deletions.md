# Edits, deletions and disappearing messages

**Problem.** An application could not name, edit or delete one message. `delete_history` took only a cursor, and the text stayed on every
other device. The design has to hold under repairs, restores and recoveries, and beside devices of ae6e30d, which cannot be changed.

## The id

| Option | Result |
|---|---|
| The header's 16-byte id | Its sender chooses it. A contact can reuse the id of a message that it has seen, and an application that keys its rows by id then applies that contact's edit to another author's message. |
| A hash of the author and the header id | Unique, but not invertible: `sent` needs a further index with random writes for every message. |
| **8 bytes of the author's account id, and the header id** | Unique unless someone finds an account key with a given 64-bit prefix. Uses the existing indexes. |

A receiver qualifies every target with the signer's account, so "only the author edits" needs no check that could be omitted.
Format 6 did not link an entry to its header id. Rewriting the history would not help, because the link is lost. Such an entry gets its
key as its id, and edits and deletions name both.

## The wire

| | As a message with attributes | As a notice |
|---|---|---|
| Confidential | The content | No |
| Needs a working session | Yes; otherwise it is repaired | No |
| On ae6e30d | An ordinary message | A `Control` entry |

An edit has content and needs the repairs, so it is a message; an old device shows the new text. A deletion as a message would be an empty
message there, and would wait for a repair exactly when the sender no longer has anything to resend. It is a notice, and relays learn which id is deleted.

Edits are ordered by an explicit revision. Keys would not do: a restored outbox sends an edit under a second key, and two devices can hold different ones.

**Silent.** The recipient's home must see the flag. A field of the submit would have to be stored in the outbox row, moved with the account and carried by every
link, and a sender's home of ae6e30d would drop it. A new `purpose` is unreadable on old devices. Postcard accepts `80 00` for 0, so that prefix
is signed, crosses every path and costs one byte. It joins the two prefixes that relays already know.

## Expiry

A lifetime that starts at the reading leaves plaintext on a device that reads a year later, and restarts in each restored backup. One deadline, fixed at
the first sealing, has neither problem; its cost is that a message can disappear unread, as an `Erased` entry.

The library otherwise never trusts the device's clock, but a message must also disappear offline. A client that has not logged in waits 2 s for a login before
it lets its own clock end a lifetime.

## Storage

The index by id is filled on demand, like the one by sender, so a bot that only streams pays nothing. Attributes have their own table, with a row only
if they are not the default. Plaintext can be in five places: `history`, `deferred_entries`, `sent_contents`, and queued resends and copies.

A `Sent` entry names its messages and holds no content. With content, each copy would be stored twice, and a deletion would have to rewrite a batch.

Read markers stay on their device. A notice would tell the home when each conversation is read and wake every device; a silent message to the own
account would appear on ae6e30d.

## Speed

Medians of 9 calls (99 for ephemeral messages) in ms, as small / large profile: 100 messages and 5 contacts, or 100,000 messages and 1,000 contacts. These are
development builds on loopback, on a machine with a load average of 70 to 190, so only differences above a factor of 3 mean anything. The command line's include the process and its login.

| Call | Rust | Python | Command line |
|---|---|---|---|
| Send, for comparison | 24 / 20 | 20 / 24 | 152 / 180 |
| List the conversations | 0.2 / 28 | 1.0 / 62 | 50 / 154 |
| Read 50 messages | 0.4 / 0.7 | 7.9 / 3.5 | 53 / 96 |
| Edit | 15 / not repeated; 253 / 251 before the fix below | 31 / 32 | 143 / 147 |
| Delete from this device | 8 / 20 | 27 / 20 | not measured |
| Delete for everyone | 51 / 72 | 39 / 36 | 140 / 153 |
| Ephemeral message, until shown (command line: until sent) | 1.2 / 1.2 | 7.7 / 4.3 | 87 / 83 |

Single runs on the large profile: the first list indexes the history in 778 ms, and 5,000 messages expire in 165 to 214 ms.

The worst gap was the edit. The outbox stores a result without a waiter with its next transaction, up to 250 ms later, and an edit waited by polling the profile.
It now subscribes to the stored results. At a load average of 560, the same build took 102 ms for an edit and 56 ms for a send.
