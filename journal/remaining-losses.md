# The losses that remain, by the faults that they need

**Aim.** No known loss with default settings and fewer than two independent faults, at most 10 others, and less recovery code in the library than at ae6e30d. **All three are missed.**

| Fewer than two faults | Result |
|---|---|
| A sent copy does not fit its timeline | Its outcome is `timeline_full`, no longer `delivered`. It is still discarded: stopping the sender would block a notifier with an idle second device; see [early copies](early-copies.md). |
| A device of ae6e30d repeats a lifted block | Fixed with [reports](settings-record.md) of the blocks that no upgraded device has made. |
| An outbox is restored after a year | Fixed: a reader keeps 8 bytes of each message's id for ever. A rule by the outbox's age would also have failed the messages of a device that was only switched off. |
| A restored profile repeats a forgotten idempotency key | Fixed where the restore is detected, now also with several devices: a keyed message of such a profile fails as `unknown`, for ever. **It remains** after a recovery, at a home of ae6e30d, and for a device beside others that has read nothing since a backup older than the delivery window. |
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

**The code** for recoveries, archives, settings and restores has 3,322 lines without tests, against 2,918 at ae6e30d. The check of each recipient's flow (about 90 lines) looks redundant
beside that of the account's highest key, but a home of ae6e30d has no such key. It and the reports for old devices (136 lines) can go with that release, which is not enough.

**A restored profile as a new device** was proposed for the states that restores add. It does not remove them. A restore is not always detectable ([session repair](session-repair.md)), so the
present rules stay for the other cases. A device without the account key cannot add itself. Message ids of idempotency keys derive from the device's key, so a new device turns each repetition into a
duplicate. And dropping the restored outbox loses the messages that were never sent.

**Closures.** Two entries would go if a home could record a closure at the directory. Any home could then end an account for good without its key, which a recovery exists to prevent.
