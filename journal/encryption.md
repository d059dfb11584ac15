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
