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
