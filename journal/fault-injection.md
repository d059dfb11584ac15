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
