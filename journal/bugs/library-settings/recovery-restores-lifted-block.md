# A recovery restored a block that another device had lifted

**Found by** a reader of the project's records (a model).

**Symptom.** The laptop blocks a contact and goes offline, and the phone lifts the block. After a recovery by either device, the contact's messages expire with `sender_blocked`.

**Cause.** A home keeps no record of a lifted block, so the laptop could not tell a lifted block from one that the recovery had lost.

| Option | Why not |
|---|---|
| A notice for each change | The lost home takes the unread notice with it |
| Lifted blocks at the directory | It would learn who blocks whom, and each change would need it |
| The lifting device repeats its change | It would also lift a later block by another device or program |
| **The devices compare their observations after a recovery** | Chosen |

**Fix.** `block_history.rs` in the library keeps a last-writer-wins register for each sender, ordered by incarnation and the home's clock. At its first login after a recovery,
a device sends its registers to its own account. It reads those notices before it repeats a block, and withdraws a block that it has itself restored once a later lifting arrives.
A block without a time, from an earlier release, wins.

**Cost.** An account with several devices and any block gets a notice from each device after a recovery, and one for each later block. They show the new home which senders were once blocked.
A device with a block to repeat downloads its unread entries twice. A profile with blocks has one more commit at each login and every 2 minutes.

**Limits.** The block applies until a device that knows of the lifting has connected: before that, no running party knows. Both devices need this release. Changes within a round trip of each other may be ordered either way.

**Tests.** `client::block_history`; `library-recovery-restores-lifted-block`.
