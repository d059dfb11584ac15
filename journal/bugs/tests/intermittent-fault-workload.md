# `small/faults.toml` fails on an overloaded machine

**Found by** CI at a load average of 130 on 32 cores. At 200, it failed in 1 of 7 runs, and in 1 of 3 on 016f423.

**Symptom.** Retries are refused with `key_too_old`, which the checker counts as violations. Some of those messages had been saved, and appear once.

**Cause.** The workload cuts two relays off from the directory for 22 s, with a delivery window of 15 s. In the run whose log was read, the relay had changed its mirror just before,
and needed the directory for another change during the cut. It saved nothing until the cut ended. On an idle machine its mirror answers in time.

**Reproduction.** Cut one relay off from the directory for 22 s, and after 4 s give its mirror a full disk, a failed fsync or a power loss for 2 s. In each case it saved nothing for 18 s.
The mirror seals the segment, and reopens it only if most relays lack the directory too: a relay that alone lacks it may have been taken over. So the workload fails whenever a switch
has put a cut-off relay on a mirror that one of its other faults hits within 7 s of the cut. Six runs at a load average of 140 passed.

**Fix.** There were two causes.

- A restarted mirror sealed its resumed segment as soon as the directory answered *the mirror*, to make the relay switch. Now the relay switches by itself, once it sees another boot id and reaches the directory. The mirror still seals for a relay of ae6e30d.
- After a mirror's reboot, only witnesses without the directory counted. One that reaches it is at most 2 s behind, so it is the better witness of a takeover, and now counts. A rebooted *relay* still needs an outage.

The mirror model already had both behaviours: `SealResumed` is optional, and a reopening needs no witness there (mutants `ReopenOnlyUnsealed` and `ReopenWithSyncedLog`).

**Tests.** `relay_that_alone_lacks_the_directory_saves_after_a_restart_of_its_mirror`, for a kill and a power loss. The workload and its checker are unchanged.
