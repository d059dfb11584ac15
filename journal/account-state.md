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
