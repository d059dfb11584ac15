# Fault injection on real processes

## Problem

Every fault kind of the workload format has to work on one machine with 400 relays, in CI on two cores, and without
leaving a switch in the production binary. The test machine's kernel has no netem and limits a process to 20,000 open files.

## Options

Only the chosen options were built. The others were rejected on the arguments below, not on measurements.

| Network | Verdict |
|---|---|
| Hooks in the transport | Tests would run different code from users, or users would get the hooks. |
| Namespaces with nftables, or a TUN forwarder | Real packet loss, but needs privileges, and delay needs a user-space forwarder anyway. |
| One TCP proxy | 400 relays can open 79,800 links, which is 159,600 descriptors in the proxy. |
| **Proxy processes on `SO_REUSEPORT`** | The kernel shards the connections. Link conditions are atomics in a shared mapping, so a fault takes effect in all proxies at once and one bandwidth limit spans them, with no control protocol. |

| Power loss | Verdict |
|---|---|
| SIGKILL alone | Keeps the page cache, so it cannot detect a missing fsync. |
| FUSE or a device-mapper target per node | Also models directory operations, but needs privileges and 400 mounts. |
| **`LD_PRELOAD` with an undo log** | Reads need no interception, because writes go to the real file. The same library steps the clock. It sees only calls through the C library. |

## Cost

In `workloads/faults.toml` at 10,000 messages/s, three proxy processes used 0.8 cores together and 30 MiB each, next to
5.1 cores for the relays. The library's cost was not measured separately. A workload without such faults uses neither.

## What the tests found

- **A damaged timeline entry hid the intact ones before it**, because a page was read in one scan that failed as a whole.
  The read now falls back to the first entry.
- **A descriptor could be missed.** A relay listed descriptors while its change feed was starting, so one published between
  the two was in neither. A redirect to that relay then stalled during a lookup outage. The feed now starts first.
  The first guess, that this explained the whole failure, was wrong: the move tests timed out again after the fix, because
  the feed is polled once a second and they cut the directory off sooner. That limit is inherent: a relay cannot authorize a
  peer whose admission it has not seen. The tests now wait until the relays know each other.
- **Real power loss found a bug that the emulation could not.** On separate machines the federation never came back:
  `vireo-cluster` rewrote `ports.json` and the configs at each start without a sync. Those files lie outside the data
  directory that the library watches. They are now replaced atomically.
- The first full-disk test expected the node to exit, as after a failed fsync. The store waits for space instead, which is
  safe because nothing was acknowledged. The test now requires that the node stays up and acknowledges nothing.
- **A released data directory stayed locked** in one of ten runs of the replication tests. A parallel test was starting `cp`,
  and a child shares every descriptor, and so its `flock`, until `exec`. The lock is now released explicitly.
- **A short clock step had lasting effects.** A device that logged in during it derived its message keys from the wrong time, so
  a message expired at once or its flow was blocked. Reporting the directory's time instead would spread a step of that clock
  to every device. The relay now extrapolates from the last time at which both agreed.
- **The end of a disk fault raced with the node's exit.** The library read the setting and then recorded its process id, so the
  test bed could end the fault in between and miss the exit. Both are now one atomic. A paused node exits only after the pause,
  so the wait moved there. Any exit used to be followed by a restart, which would have hidden a panic.

## Starting nodes without a fork

`crash_points::export` timed out in a full run. Its eight federations lost and regained their directories in the same milliseconds, so
their shared proxy thread had stalled. That thread also starts nodes, and `pre_exec`, which sets the parent-death signal, made each start
fork the whole test process, one at a time. Moving the wait to a blocking thread had hidden this once, for the test bed's own starts only.
With `setpriv --pdeathsig` in front of the node, the standard library uses `posix_spawn`. The 349 system tests then took 110 s instead of
418 s (one run each, 32 cores shared with other work).

## Failures reported for related systems

Each is kept as a test. Names are in `testing/system/`; paths are in `testing/workloads/small/`.

| Failure | Test |
|---|---|
| Acknowledgement while writes fail | `disk_faults::full_disk_…`, `failed_fsync_…` |
| A duplicate blocks later messages | `delivery::concurrent_submissions_…`, `peer_guards::senders_home_can_repeat_…` |
| A cancelled request stalls the timeline | `delivery::send_on_a_closed_connection_…` |
| A key is recorded without its message | `delivery::send_interrupted_…`, `quotas::send_refused_…`, `moves::fence_times_out_…` |
| Acknowledgement before the sync | `delivery::acknowledged_messages_…`, `move_crashes::activated` |
| A restored backup reissues a prekey | `restored_home` |
| Quota usage never falls | `quotas::mailbox_usage_…` |
| A failed move cannot be retried | `move_crashes`: 6 steps, 4 parties, SIGKILL and power loss |
| The former home stays active | `moves::former_home_…` |
| One account's data is imported into another | `moves::consecutive_and_concurrent_…`, `peer_guards::export_of_one_account_…` |
| A move stalls without a status | `moves::move_from_an_unreachable_home_…` |
| One message per round trip | `distant_peer.toml` |
| A recovering peer is overloaded | `recovering_peer.toml` |
| Backoff grows without limit | `delivery::delivery_resumes_after_…` steps the wall clocks by six days; `vireo-transport` tests the cap |
| Occasional failures grow the queue | `peer_guards::backlog_drains_…` |
| A flipped bit loses records silently | `disk_faults::flipped_bit_…`, `random_bit_flip_…` |
| Unread messages are evicted | `quotas::full_mailbox_…`, `idle_device_…` |
| Collection deletes an import | `move_crashes::collection_without_the_directory_…` |

`device_guards` and `peer_guards` check that invalid logins, routes, envelopes and exports are refused and change nothing.

## The test with several devices

`cargo test -p vireo --test devices` checks the library's promise on plaintexts. Each seed runs two or three accounts with up to seven
devices, each a process with its own clock and network, against three shared relays. It draws 50 overlapping actions: sends, kills,
backups and restores, links, imports, revocations, moves, recoveries, clock steps of up to 400 days, and silent or slow links down to
32 kbit/s or with a 2 s round trip. One relay is paused for 3 s in every 10. The other two take turns: one is killed and restarted, and the other is killed,
taken over and brought back. The checker allows nothing for those faults. A seed fixes the draws, not the timing.

| Rule | Requirement |
|---|---|
| Shown or reported | An accepted message is shown to the recipient or reported to the sender, unless a user destroyed its only copy. Those cases are counted. |
| Every device, both sides, repair ends | Each active device that passed a message's position shows it, or both accounts have a failure entry. |
| Failure has a cause | Each failure follows from a restore, a removed device or a recovery that can have affected that message. `already_read` needs an earlier reading. |
| Shown once, authentic content, gapless positions, stable history | No device repeats, invents, skips or changes an entry. |
| No history, revocation | A new device gets no acknowledged message through a repair or a restored outbox. A revoked one shows nothing later. |
| Key reuse | No two envelopes at the relays share a message key, or a ratchet key and chain index. |
| No deleted plaintext, last edit, revision has a cause | Further messages are edited, deleted or disappear. Their plaintext leaves the files of every active device, nothing else is erased, and after the faults all devices show the last edit. |
| Groups | Every account writes to one group, and another group has a guest that is added and removed. Each member shows a message once or the sender has its failure, the guest gets nothing from before or after, and the views converge. |
| Device changes | Each device has entries for the devices added after it. |
| Service resumes, no further repair, whole conversation | After the faults, one round of messages is shown everywhere. The next needs no repair, and is copied to the sender's other devices. |

Each run also corrupts one history in 28 ways and requires the checker to fail. A failing seed writes `target/tmp/devices-SEED.log`.
