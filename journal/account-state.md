# Account state across devices and recoveries

## Device-list versions

A recovery must outrank lists that only the lost home and some senders have. It used the wall time, so one recovery with a fast clock made
senders ignore every later list. Options: the relay's time (one wrong or hostile relay does the same damage); a pair of incarnation and
version (changes a signed record of the public API); the incarnation in the high bits (chosen). The offset 2^48 is above any stored wall
time, and the result stays below 2^53 for JSON. Maintenance signs a lower list again, which repairs accounts that are already affected.

## Settings

Repeating blocks after the recovery is not enough: queued messages arrive as soon as the claim commits, which can be a day after the
command has ended. An offline device that waits for a wake-up would never store its subscription again. So the claim carries them.
`InitialState` has a fixed binary encoding, so they are a signed record in a new request. 100,000 blocks exceed a frame; the claim holds
4,096. Each device repeats only its own blocks, because repeating its whole copy would undo every unblock that it had missed.
A closure in the directory would be final in all cases, and was not built.

## Entries for device changes

A new `Event` from the home is simplest, but a released binary client cannot decode it and would stop at that position. A notice from the
changing device alone can be omitted by a thief. Chosen: that notice, plus a comparison with the home's list on every device. Readers apply
a notice to the set of devices that their history shows, so duplicates, lost notices and false ones all converge.

## Eviction at the quota

A delivery to a full timeline deletes read entries at once, down to 15/16 of the quota. The first version shared the timer's handling of an
unreadable entry, which deletes it and frees no quota; the simulator showed that it then evicted more than needed (seed 3479). Eviction can
also overtake a slow subscriber, who would see a gap; the relay now closes that connection, and the next subscription reports the range.

## Erasure

`secure_delete = FAST` leaves the content of freed pages, and a reused overflow page can keep it in its tail, so the profile uses `ON`.
`VACUUM` for each deletion costs the size of the profile, and an echo bot deletes after each message. Incremental vacuum and a truncating
checkpoint cost the size of the deletion. Older profiles are rebuilt once.

## Fork

A new runtime in the child would work for the network, but SQLite's table of file locks is inherited without the locks, which can corrupt a
shared profile. Calls therefore fail, and inherited objects are leaked instead of dropped.

## The seeded test

Devices are processes, not tasks, so that kills and clock steps are real and the library needs no test hooks. That costs about 1.5 s of CPU
for each seed on a busy machine, and determinism. Argon2 was a third of 2.0 s before only 30% of the seeds used exports. A plaintext's length
identifies it, so the checker can match stored envelopes to messages without trusting the library.

| Found | Seeds | Cause |
|---|---|---|
| Messages and copies stay in the outbox forever | About 20 of the first 100 | A refresh claimed a prekey of one device and revealed another. The unused session was not stored, so two claims alternated. |
| `approve_link` never returns | 4 of 1,000 | The approving device was replaced meanwhile, and the call polled its outbox row. |
| `recover_from_key` never returns | 1 of 1,000 | It retried `moved` at the first home after another recovery. |
| A device has no entry for an added one | 1 of 1,500 | Its own notice for a revocation suppressed the comparison with the home's list. |
| Requests and reports are unreadable | 1 of 700 | A restored profile used lower keys at a new home, and readers refused them as out of order. |
| Messages are encrypted for no device, some without a report | About 2% | A check for a restored outbox also marked new messages. It was removed: losing a message is worse than repeating one to a newer device. |

A library without failure notices passed 100 seeds, because no message waited at a relay long enough to be lost. With the paused relay it fails 3 of 300.

## Device lists as built

A sender fetches the recipient's device list when it starts and every minute while it sends, and also learns it from each
message that it receives. If the recipient's home does not answer within 1.5 s plus a round trip, it goes on with the stored list.

A link code holds only public keys. The approving device lists it and sends it, through the
account's own timeline, its pending repairs, the ids of its last 100,000 messages, and a copy of its Olm keys and sessions. The new device only receives on the copy, for 30 days.
A sender with a stale list encrypts for the old device, which the copy can read until the old device's next ratchet
step reaches the sender; that same message carries the new list.
If the approving process ends after it has listed the device, the next one sends the rest. Both sides give up 5 minutes after the code has expired; the device then stays
listed until it is linked again or revoked.

A revocation makes inherited keys useless. The revoking device lists a new Olm identity key with it, and each other device with the account key does so at its next login or
within 2 minutes. A client that sees the new key starts new sessions, which need its secret whichever prekey the home hands out. The secret is derived from the
device's signing key and the revoked device's id, so an earlier backup has it too. A device still reads messages for its first key, its listed one and those of the last 64 revocations that it has seen.

A [recovery](../docs/recovery.md) signs a new list. It keeps the devices of the old home's list, if that arrives within 5 s plus five round trips and is
newer than the profile's and the directory's, and `account recover` prints them. A device that is not active in that list cannot recover, except
through an exported key. A profile remembers the last 1,024 revocations that it has seen for each account, and never
encrypts for those devices, whatever a later list says. A device with the account key that has seen a revocation repeats it at
its next login if a recovery has undone it.

A revocation and a recovery give their list to the directory, and fail if it has not stored that within 20 s; the change is in effect nevertheless. Every device that has such a
list repeats that daily, and when it replaces its identity key.

A list's version starts at 1, and after a recovery at 2^48 + 2^24 × the incarnation, so it outranks every list that only a lost home had.
A device with the account key signs a recovered account's list again if its version is lower. Link codes, stored keys and
the deletion of keys use a relay's clock, never the device's.

The device that adds or removes another sends its account a notice, which is a `devices_changed` entry on every device; a link is a
`device_linked` entry. Each device also reports any change of the home's list that had no notice, at each `synchronize` and every 2 minutes.

An exported account key, with the blocks, the standby preferences and the closure of that time, is encrypted with ChaCha20-Poly1305 under Argon2id (64 MiB, 3 passes, 4 lanes).
