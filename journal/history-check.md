# The independent history check

**Problem.** The product's own tests share their authors' assumptions. So a checker that was written from the documents alone records what clients send and get while nodes fail,
and compares that record with each promise. It is a separate Python program, and is not in this repository. It has two parts:

- **The API part** has its own HTTP and WebSocket client, which offers 300 to 2,000 messages a second for at least 16 s. It does not run the library.
- **The feature part** runs the `vireo` command, and so the library and its encryption, as 12 concurrent users and an operator for at least 40 s. After each run it corrupts its
  record once for each rule, and requires that rule to fail.

## The promises

| Promise | What the record must show | Part |
|---|---|---|
| P1 | Each saved message is in its recipient's timeline once, or is reported as expired with a true reason | API |
| P2 | A repeated key gets its original result, and other content gets `key_conflict` | Both |
| P3 | Each flow is in order; positions have no gaps and never change | Both |
| P4 | Only the home accepts; a redirect names a committed, newer route | API |
| P5 | No message takes over 60 s while its homes and a directory quorum run | API |
| Mirrors, replication, takeovers, drains, repairs | P1 to P5 hold through each, and every node returns to service by itself | API |
| Groups | Each member shows each saved message once, in order, from its true sender. A guest shows exactly what the owner sent while it was a member. The members' views converge. | Feature |
| Attachments | Every download has the uploaded bytes. A deleted one stays unavailable and leaves no file. | Feature |
| Addresses | Of two concurrent claims exactly one succeeds. A new profile resolves the address to that account, also after its move. | Feature |
| Moderation | A suspended account saves nothing, and a blocked one delivers nothing, until that is lifted. An erased account refuses messages and logins. | Feature |
| Fleets | All of the feature part's rules, with the accounts in a fleet of four machines and `fleet admin` as the operator | Feature |

Not checked here: edits, deletions, disappearing and ephemeral messages, several devices of one account, the Python and browser packages, reports, hourly limits, and that deleted data leaves the disks.
Only the product's own tests cover those.

## Results

Debug builds, on a 32-core machine that other work shared. The nodes' data was in memory, or on loop devices for the faults of machines.

| Build | Part | Runs | Faults | Saved messages | Result |
|---|---|--:|--:|--:|---|
| `3fd5c275`, seed 5, load average 8 to 190 | API | 28 | 38 | 508,844 | No violation. The longest delay of a message in a move was 26.6 s. |
| | Feature | 3 | 20 | 16,292 | No violation |
| `e252c36c`, seed 4, load average 85 to 580 | API | 18 | 25 | 201,823 | No loss, repetition or reordering. Two runs exceeded the limit on delays. |
| | Feature | 5 | 22 | 9,000 | No loss or repetition. Two runs found one bug each. |

The API runs cover lost and old disks, mirrors, crashes, power losses, partitions, packet loss, clock steps, drains, takeovers, restores of the directory and upgrades.
The feature runs cover lost disks, failed processes and a fleet's killed, paused and erased machines, and on `e252c36c` also a drain and a takeover. One corruption test of `3fd5c275` was stopped before its end.
The only change of the product after `3fd5c275` is the second fix below, which was not checked here.

**Faults during a restore on demand.** Each relay stores an attachment of 46 MiB under load and gets an image mirror, and each mirror is limited to 100 Mbit/s. A relay is then erased. While it serves with 34 to 48 MB missing,
it is killed or erased again, or either of its mirrors is killed, paused or erased. All eight cases reached that state and passed on `3fd5c275`, and each attachment was then intact. So did the loss of a mirror, followed by that of its relay's disk.
The slowest case is an erased image mirror: the relay exits and reads the other copy, and saved nothing for 19 s.

### Findings

- **A repeated move to a fleet failed although it had succeeded.** The first call timed out, and the second reached another cell and got `route_conflict`. Fixed in `0d33a04b`. No later run had such a timeout.
- **A burst that crossed a member's removal became unreadable.** The device dropped the first message together with its chain key, and requested the others. After a new addition it showed those, behind later messages.
  Fixed in `d4a42a87`. The order rule that exposed this was too strict, because a resent message does follow later ones. It now exempts the guest's resent messages.
- **Two runs delayed messages by over 80 s,** at a load average of 240 to 250. Both erased a mirror during a restore on demand. Requests timed out before the first fault, and in the second run the clients' own 2 s timeouts fired after up to 10 s.
  The first filled its stores with 36 MB/s of messages, which the attachments then replaced. Both cases passed on `3fd5c275` at a load average of 110 to 140, and the first also on `e252c36c` at 170. That the machine caused it is inferred.

## Upgrades

All on `3fd5c275`, and all passed.

| Check | Size |
|---|---|
| The API part on four relays of ae6e30d: filled for 30 s, upgraded one at a time under load, and then erased one at a time. The directory was already upgraded. | 34,335 messages and 1,102 moves. From submit to read, p99 was 2.9 s and the longest 8.3 s. |
| The same part, with upgrades amid kills, power losses, partitions and an erased disk | 8,055 messages |
| `upgrade-filled-federation`, which also upgrades the directory, a replicated relay, a standalone mirror and profiles | From ae6e30d, 1,826 messages and 51 moves. From 1b487a5, 3adfe4f and 9da5c7d, 1,245 to 1,501 messages. |
| The fixtures (`fixtures::` and `profile::` tests) | Store formats 1 to 4, three mirror copies, and profile formats 1 to 6 |

## Earlier runs

These had only the API part, with debug builds on a busy machine.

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
