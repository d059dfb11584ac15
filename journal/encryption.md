# Encryption: stale device lists, long gaps and first contact

These were decided by reasoning and checked by tests; no option was timed.

## A new device must read messages from senders that do not know it yet

| Option | Why not |
|---|---|
| The home refuses a message with a stale list | The sender may be offline by then, and "saved" would no longer mean that the relay finishes the job. |
| The new device asks the sender or a sibling for the key | Needs one of them online. |
| Wrap every key for an account-wide key too | Gives up the ratchet's forward secrecy for every message. |
| **The new device inherits a copy of the old one's sessions** | Chosen. It weakens forward secrecy for 30 days, only when a device is linked. |

The copy cannot follow the old device's next ratchet step. That is safe because every message carries its sender's
device list (about 165 bytes for one device), so the step and the new list arrive together. The same list lets a recipient verify
a sender without a lookup, so a dead relay cannot stall a timeline. We first expected a sender to learn the newest list that
way; with three devices it learns only what the replying device knows, which is enough, because the next prekey claim
returns the rest. A device made from an exported key has nothing to inherit, and misses messages from stale senders.

## Thousands of expired messages

`vodozemac` refuses a gap of more than 2,000 messages in a chain. Starting a new session needs a prekey, and messages
expire exactly when the recipient's home, which holds the prekeys, is down. A claim therefore also returns the fallback key,
which the sender stores. The price is that the fallback key cannot be rotated freely. Deleting a key that a sender
still holds would make its messages unreadable, so senders expire a stored key after 30 days, and the device waits for that
and one delivery window. An unanswered session from that key expires too, since its first message may have been lost.

## First contact while the recipient's home is down

Encrypting to the account's public key would let such a message be saved at once. But every device would then need the account
key, which makes revocation meaningless, and a relay could force that weaker mode by withholding prekeys. The message
waits in the profile's outbox instead.

## Direction of the link code

A code shown by the old device must be a secret that grants a login, and it stays valid if that device crashes before
withdrawing it. A code shown by the new device holds only public keys. It is longer (about 180 characters).

## Sessions as built

- A device publishes 100 signed one-time prekeys, refills them when a quarter are used, and has one fallback key.
  It stops refilling while it holds 4,000 unused secrets, and deletes old ones only when it has read its timeline a delivery window and a day later.
- A sender uses the session that it used last, to send or to receive. Simultaneous first messages leave two valid sessions.
- A profile cannot know whether it is a restored backup. So an opened client sends only under ratchet keys that it has
  generated itself: it continues a session if a ratchet step is due, and otherwise starts a new one. No ratchet key or message
  key is used for two contents. With each device, a profile keeps 16,384 sessions on which it has sent and 128 others. A message on a deleted one needs a [repair](../docs/encryption.md#repair).
- If the previous session is still unanswered, the new one is *transient*: the peer does not reply on it, and both ends keep only the last two.
- Olm skips at most 2,000 messages of a chain. A sender therefore starts a new session after 1,991 messages without
  a reply, from the stored fallback key if the recipient's home is down. Any number of messages may expire.
- A sender uses a fallback key, or an unanswered session started from it, for 30 days after learning it. A device replaces
  its own after 31 days plus the delivery window, when it has read its whole timeline, and keeps the previous key until the next rotation.
- A ratchet step commits in the SQLite transaction that stores its envelope or its history entry, before anything is
  transmitted or acknowledged.
