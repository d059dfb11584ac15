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

## The independent history check

The check records what HTTP and WebSocket clients send and get while nodes fail, and compares that with each promise. It does not run the library. Each scenario had 16 s of load, with a debug build on a busy machine.

| Build | Scenarios | Violations |
|---|--:|---|
| With the write-back store, MAC tags and continuous relays | 50, seed 1 | None |
| Also with mirror copy format 3, overlapped Raft syncs and the settings record | 24, seed 2 | No loss, repetition or reordering. Two scenarios failed, at a load average of about 350 on 32 cores. |
| `dafd29ac`, with image mirrors | 8, seed 3 | No loss, repetition or reordering. `relay-disks` exceeded the limit on delays. |
| `1da456f7`, also with continued restores | 30, seed 3; 573,000 saved messages | No loss, repetition or reordering. One copy to a new mirror took over 60 s. |

- `takeover` delayed messages by 61 s, against a limit of 60. The export of 82 accounts took 33 s. With the same seed at a load average of 54, it took 18.5 s and the scenario passed. [Most of that](image-mirrors.md#a-takeover) was the delay before the takeover.
- `damage` got no final read of one timeline. The relay's log shows that it met a flipped bit only then, and restored itself in 2.7 s, while the check retries for about 1.3 s. The calls were not kept, so that is inferred. A second run passed, but the flipped bits differ between runs.
- `relay-disks` delayed 50 messages by up to 66 s. It ran under `nice` beside a compilation, at a load average of 137. Requests timed out before the first fault, and the clients' own 2 s timeouts fired after over 3 s.
  The scenario passed with `1da456f7` at a load average of 25, and saved 41,047 messages instead of 1,544.
- In `overlapping-faults` with large stores, a relay had sent 55 MB of about 190 MB to its new mirror after 60 s. It kept saving, and its image mirror was complete. The run limited each mirror to 250 Mbit/s, within which
  commits precede copies, and that mirror also took the commits of a second relay, which left it as too slow. Without the limit, the same faults left every relay protected within 0.1 s. Those faults began 7 s earlier,
  and the traffic was not measured, so the cause is inferred.

**Image mirrors in the check.** Of the 30 runs, 16 had the check's own settings, and four had `mirror.large_store_mib = 3`. A restore of up to 32 MiB is read whole, so ten others had a threshold of 34 MiB, 240 MB of large messages
first, and the limit above, which prolongs restores. A new fault kills or erases a relay while it serves during a restore. Only two runs reached that state: one continued after a crash, and one started again after a second erasure.
No run lost a mirror in that state. The checker's self-test detected all 37 corruptions of a history. Later changes to the pacing and the quota of copies were not checked.
