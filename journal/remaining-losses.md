# The losses that remain, by the faults that they need

**Aim.** No known loss with default settings and fewer than two independent faults, at most 10 others, and less recovery code in the library than at ae6e30d. **All three are missed.**

| Fewer than two faults | Result |
|---|---|
| A sent copy does not fit its timeline | Its outcome is `timeline_full`, no longer `delivered`. It is still discarded: stopping the sender would block a notifier with an idle second device; see [early copies](early-copies.md). |
| A device of ae6e30d repeats a lifted block | Fixed with [reports](settings-record.md) of the blocks that no upgraded device has made. |
| An outbox is restored after a year | Fixed: a reader keeps 8 bytes of each message's id for ever. A rule by the outbox's age would also have failed the messages of a device that was only switched off. |
| A restored profile repeats a forgotten idempotency key | [Fixed](bugs/library-recovery/restored-outbox-expires-shown-message.md): a keyed message fails as `unknown` unless the profile can show that it has all of its keys. |
| A dishonest former home skips a message | **Not fixed.** The new home's first request gets the true answer unless the later entry is trimmed. With the default retention, that also needs an outage of 24 hours, or a timeline that cycles through its quota. |
| SQL's `ATTACH` on macOS and 32-bit Linux | **Not fixed.** `ATTACH` raises no audit event, and comparing the log's inode before each write leaves a race. Description locks remove the cause, but no such machine was available to test them. |

These options for the skipped message were examined on paper, and none was built:

| Option | Objection |
|---|---|
| Keep each index row for the delivery window | About 100 bytes a message, for seven times the retention and outside every quota |
| A count or a sum of the delivered keys in the flow's record | It shows that one is missing, but not which, and has no form in version 3 |
| The device signs `previous_key` | The home chooses it: it changes when an earlier message is refused or expires |
| At a trim, keep the row if the sender has moved | A lookup for each flow of each trim |
| Answer `unknown` without a row | Also after an honest move, which today keeps every outcome |

**The code** for recoveries, archives, settings and restores had 3,322 lines without tests, against 2,918 at ae6e30d, and the fixes for idempotency keys and closures have added about 110.
The check of each recipient's flow (about 90 lines) looks redundant beside that of the account's highest key. But only it shows which first messages were never sent, and without it all would be withheld from newer devices.
The reports for old devices (136 lines) can go with that release, which is not enough.

**A restored profile as a new device** was proposed for the states that restores add. It does not remove them. A restore is not always detectable ([session repair](session-repair.md)), so the
present rules stay for the other cases. A device without the account key cannot add itself. Message ids of idempotency keys derive from the device's key, so a new device turns each repetition into a
duplicate. And dropping the restored outbox loses the messages that were never sent.

**The library's other entries**, with the fewest faults that each needs. A lost home counts as one, although by default its mirror must be lost too.

| Entry | Faults | Why it stays |
|---|---|---|
| [No sending device has the message](bugs/library-recovery/recovery-loses-message-of-replaced-sender.md) | 2: the recipient's home, and the sending device | No party has the message's id any more. |
| [A takeover after the recovery](bugs/library-recovery/late-takeover-leaves-archive.md) | 2, and a takeover that is later than by default: the home is lost, and the sender stays offline | An exporter would need a second kind of transfer. |
| A block between homes of ae6e30d | 2: a change that the directory has not recorded, and a recovery | Those homes list no changes, so two histories look the same. |
| [A restored reader](bugs/library-recovery/restored-reader-repeats-message.md) | 2: a restore and a recovery | Nothing records that the message was shown. |
| [An expired message is sent again](bugs/library-recovery/recovery-resends-expired-message.md) | 2: a device is killed before it stores its home's answer, and that home is lost | See below. |
| [A second restore](bugs/library-recovery/unconfirmed-message-is-delivered-after-second-restore.md) | 3: two restores and a recovery | The second copy looks like an outbox that was only closed. A device that has reported the message could refuse it, but not one that is imported later. |
| [An unsigned closure](bugs/library-settings/unsigned-closure-is-reopened.md) | 1: the home is lost, and the owner then recovers the closed account | If a home could record a closure without the key, it could end any of its accounts for good. |

Three designs for the expired message were examined on paper, and none was built. Repeating the old key at the new home gets the recipient's verdict, but not one that the lost home made alone, and a key
below the flow's last one then needs a second attempt that later messages must wait for. Not resending would fail every message that was in flight when the home was lost. A notice from the recovering device
helps only if that device has seen the expiry.
