# Reboots during a directory outage

**Problem.** A reboot removes the restart records. During an outage, the rebooted relay and the relay that it mirrors then served nothing until the directory returned.
With monthly reboots of 400 relays, that is one pair for every two hours of outage.

A start needs three facts: how long its lease lasts, that no other process writes its segment, and that no takeover or switch has ended that segment.

| Option | Result |
|---|---|
| The lease on the own disk, counted by the wall clock | A clock that starts behind, or an old disk, gives two homes. Rejected. |
| A mirror keeps the lease and alone decides | A mirror that was cut off while its relay switched to another still has the old segment open. An old disk would resume it. |
| The relay promises its mirror not to switch without it, during an outage | Safe, but a relay whose mirror has died would stall after the directory's return for as long as a reboot may take. It also misses an outage that begins with the reboot. |
| The mirror's clock, and three independent vetoes | Chosen |

**The lease** is in a note on the mirror. The relay reads the mirror's uptime first and its own remaining lease afterwards, so any delay shortens the lease. The next process does the reverse.
The directory's margin of 25% covers each of the three clocks.

**The vetoes.**

1. The mirror reopens only an unsealed segment, and stores each seal before it answers.
2. The relay deletes `mirror-register` before each proposal. The note names that file's inode and change time, so a copy of the data directory cannot use it.
3. Other relays return their signed snapshot of the relay. This is the only veto that an old disk does not affect.

**What cannot be had.** A rebooted relay and its mirror see the same thing whether the directory has stopped, or has let an earlier process switch mirrors behind a partition, unless something remembers the switch.
A switch must work without the old mirror, within a second, so only the own disk and third parties can. A snapshot of the whole disk defeats the first, and a decision in the directory's last second the second.
Both at once remain as a limit. The model assumes that they do not coincide; the mutant `ReopenOnlyUnsealed` shows the loss if they do.

**Wrong first idea.** Closing the previous process's connections looked sufficient to fence it. A paused mirror can still have one in its accept queue, with a record that the new process lacks,
and would then take the new record with that index for a duplicate. The new process therefore gets a new handle (mutant `ReopenWithNewHandle`).

**Route cache.** A copy is treated as the cache of a paused process: the change feed since its sequence number is applied before any route counts as confirmed.
In the replicated store, each copy of a large cache (140 MB) would have gone through the log and to the mirrors, so it is a plain file, and followers fetch it from the leader.

**A read-only mirror.** Storing each seal broke the restore from a read-only volume, which `mirror-read-only` showed. Such a mirror now answers the seal without
storing it. That removes the first veto, as a reverted disk does, and leaves the third. Refusing the seal would keep the only copy from its relay.

**Two timeouts in turn.** The first run of `reboots_without_directory.toml` delayed messages to a rebooted relay by its downtime plus 16.5 s, although it served after 4 s.
Their senders had begun a lookup when the link failed, and waited 8 s for it. The rebooted relay then waited 8 s for its own lookup of each sender.
A flow now continues once its link is up, and a start without the directory counts as a failed lookup.
In one shortened run on a busy machine, 99% of each second's messages then arrived within the downtime plus 6 s. A few waited for the directory, probably as first messages of their flows.
The full workload then passed at 2f54037d, with unoptimized binaries on a machine whose other processes used 70% of its cores: the longest of 414,603 delays was the downtime plus 5.9 s.
A later run shared its processors with a simulator campaign, so that the driver itself lagged by 4 s. It violated no invariant, but **failed** its criterion with 242 s, for a message sent a minute after the first reboot. It was not repeated.
