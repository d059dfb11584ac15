# Pacing background work

Problem: checkpoints, compaction and a mirror's parts take only 5% of a relay in steady state, but each takes a whole core while it runs. A partition that needs 80% of a core then gets
half to two thirds of one, and its messages queue. In an earlier study, a commit exceeded 25 ms in 55% of the intervals with both an upload and a checkpoint, and in 6% of those with neither.

| Option | Result |
|---|---|
| `SCHED_IDLE` for these threads | Measured earlier: p99 of 208 to 664 ms against 166 to 364. They starve, and commits then wait for the write buffer |
| A fixed rate in bytes | Not built. The right rate depends on the machine and the load |
| **A share of the CPU time that grows with the work's lag** | Chosen |

After each millisecond of CPU time, a thread sleeps so that all together take 15% of the machine, and each at most a third of a core. The pause shrinks to nothing as the work falls behind:

| Work | Pauses end when |
|---|---|
| Checkpoint | The next one is three quarters due, or a caller waits for one |
| Compaction | Level 0 has four runs more than its threshold, the disk is nearly full, or a sweep is requested or has been due for 10 s |
| Refresh of a mirror's copy | Its log exceeds the limit by a fifth, or the mirror is short of room. A first copy never pauses |

A sweep starts only when no compaction is due, and under sustained commits a paced one can always be due. The first version checked the free space only before a sweep, so it could miss both.
Each checkpoint now checks these conditions too, which also ends the pauses of a running merge. The 10 s are not tuned; without a delay nothing would pause, because a sweep is due nearly always.

Nothing pauses unless a writer has committed within 50 ms, so followers, restores and idle relays run at full speed.
