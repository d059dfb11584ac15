# Mirrors under load

The rules of mirrors were checked in the simulator and in small system tests. Nothing had erased disks under load, or measured
the cost. [The figures](../docs/performance/mirrors.md) are in the manual.

## Faults that follow a moving mirror

A relay chooses and changes its own mirror, so a schedule cannot name it, nor know that two erasures never hit both copies. Pinning
every mirror in the config would not test the default, and excusing losses in the checker would weaken it. The driver instead asks the
relay, and postpones a deletion until the relay reports a complete copy elsewhere. That also tests the report.

The first version of that guard was wrong twice, both times with two mirrors:

- Both mirrors of a relay were briefly on directory nodes. Erasing them cost the directory its majority.
- It erased a relay together with one of its mirrors, since the other was complete. But the other had been cut off for 0.8 s, so 44
  messages were lost. That is two disks, outside the fault model. It still showed that the status said `protected` with a mirror cut off,
  and that the relay started without noticing the loss. Both were changed.

Setup used to run without round trips, so relays would have chosen mirrors in any site. Mirror connections now have theirs from the start.

## Other shapes

One run each, with 195,000 to 550,000 messages, on 4 nearly saturated cores.

| Shape | Result |
|---|---|
| `overlapping_faults.toml`, 54 faults, with 6, 3 and 2 relays | No violation; latency returns to normal |
| The same with two mirrors, after the fixes above, on a busy 32-core machine | Passes |
| The same with 4 relays, 150 to 600 ms apart | No violation. Some relay is nearly always down, and a move took 130 s. |
| Power loss of a relay with its mirror 12 times, and of the whole federation twice | No violation; p90 afterwards was 107 ms, against 100 |
| Power loss during restores, and kills of the mirror | No violation. Each interruption restarts the restore, and the backlog outlasted the load. |
| Bit flips, slow and full disks, failed syncs | **Two of five relays never repaired a damaged block.** The backfill to a new mirror found it and so never completed, and the repair waited for the backfill. After the fix: four repairs and no violation; p90 afterwards was 107 ms on a busy machine. |
| 10 million messages on 8 cores with 400 deletions | Abandoned: snapshots of postponed rollbacks helped to fill the disk. |

## Cost

With mirrors, `federation.toml` had a p50 of 178 ms instead of 5.6, at only 1.36 times the CPU. On tmpfs it had 5.8 ms, so the limit is
the one disk that 400 relays share. A large relay and its peers sent 14.3 GB of checkpoints for 4.5 million messages, because a part was replaced
whenever the log exceeded half of the store and 4 MiB. With seven eighths and 32 MiB, on another machine, the p50 is 8.5 ms, but the p99 of 237 ms
still fails, and a mirror was seen at 2.3 times its store. A mirror also writes each log byte twice, to its journal and to a block file; removing that is untried.

## One mirror or two

The first of two shortens a mirror's failure from 0.9 s to about 0.1 s, and keeps saving if the directory is down too, where one mirror stalls for
the whole outage. It does not lower the p50, and takes 1.1 to 1.5 times the CPU of one. One mirror already meets the 1.5 s, and its cost is at
or past the limits, so it stays the default.
