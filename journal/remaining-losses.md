# The losses that remain, by the faults that they need

**Aim.** No known loss with default settings and fewer than two independent faults, and at most 10 others. **It is missed:** six are of the first kind, and 18 of the second.
The [settings record](settings-record.md) removed four and added one, and a search for another profile's approval removed one.

The options below were examined by reading. None was built, so none counts as a failed attempt.

| Fewer than two faults | Option | Why it is not built |
|---|---|---|
| A sent copy does not fit its timeline | Stop the sender | A notifier with an idle second device would block; see [early copies](early-copies.md). The gap is reported and usually filled. |
| A dishonest former home skips a message | Keep the index row for the delivery window | A row for each message, long after its entry is trimmed. It needs a measurement on the store. |
| A restored profile repeats a forgotten idempotency key | Treat each keyed message of a restored profile as a repetition | A restored bot would never see `expired` again, and an undetected restore keeps the bug. |
| An outbox is restored after a year | Report a row as `unknown` if both its queue time and the profile's last contact are 300 days old | The best candidate: it needs no detection. A device that was only switched off would then report those messages too. |
| A device of ae6e30d repeats a lifted block | Keep sending it reports | No device can tell that another is old, so every new home would again learn the lifted blocks. It ends with the upgrade. |
| SQL's `ATTACH` on macOS and 32-bit Linux | | Not examined. |

**A restored profile as a new device** was proposed for the states that restores add. It does not remove them. A restore is not always detectable ([session repair](session-repair.md)), so the
present rules stay for the other cases. A device without the account key cannot add itself. Message ids of idempotency keys derive from the device's key, so a new device turns each repetition into a
duplicate. And dropping the restored outbox loses the messages that were never sent.

**Closures.** Two entries would go if a home could record a closure at the directory. Any home could then end an account for good without its key, which a recovery exists to prevent.

## The independent history check

The check records what HTTP and WebSocket clients send and get while nodes fail, and compares that with each promise. It does not run the library. Each scenario had 16 s of load, with a debug build on a busy machine.

| Build | Scenarios | Violations |
|---|--:|---|
| With the write-back store, MAC tags and continuous relays | 50, seed 1 | None |
| Also with mirror copy format 3, overlapped Raft syncs and the settings record | 24, seed 2 | No loss, repetition or reordering. Two scenarios failed, at a load average of about 350 on 32 cores. |

- `takeover` delayed messages by 61 s, against a limit of 60. The export of 82 accounts took 33 s. With the same seed at a load average of 54, it took 18.5 s and the scenario passed. [Most of that](image-mirrors.md#a-takeover) was the delay before the takeover.
- `damage` got no final read of one timeline. The relay's log shows that it met a flipped bit only then, and restored itself in 2.7 s, while the check retries for about 1.3 s. The calls were not kept, so that is inferred. A second run passed, but the flipped bits differ between runs.
