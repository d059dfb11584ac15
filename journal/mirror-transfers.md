# Mirrors: slow mirrors, catch-up and pacing

All runs shared 32 cores with a load average of 55 to 120. Byte counts are reliable, and latencies are not.

## Slow mirrors

Any byte counted as progress, so a mirror that took 4 bytes a second stalled its relay for good.

| Option | Result |
|---|---|
| Switch when a commit is too old, and double that limit | Not built. A relay with a slow uplink would copy its store about four times for each burst. |
| **Switch if another mirror takes the same backlog three times as fast** | Chosen. A mirror with syncs of 300 ms or 1 s is left once. Save p50 during the first fault was 2.7 and 6.9 ms, against 468 ms reported for `3adfe4f`. |

The first limit was 3 s. One 200 kB message on a 100 kB/s link exceeded that under load, so it is 8 s, or six slow syncs in a row.

## Catch-up

One commit on another mirror voided a mirror's whole copy.

| Source of the missed records | Result |
|---|---|
| The relay's memory | Not built. 32 MiB last under a second on a large relay. |
| Its log | Not built. A checkpoint releases it within 30 s. |
| **The replacement mirror** | Chosen. The records go into the next segment before it is proposed, as at a start, so the protocol is unchanged. |

| Parts sent | Before | After |
|---|---|---|
| A 0.5 GB store; its mirror restarts three times | 2,432 MB | 101 and 0 MB |
| A 0.2 GB store, two peers with 512 MiB each, eight restarts | 1,373 MB; the relay stopped saving | 244 MB; it kept saving |

The 101 MB were measured before the backfill waited for the link to send the last confirmed commits; the gap until then made the copy look incomplete.
A fixed delay of the backfill replaced the planned slow start, because a part is a sixteenth of the store and only whole parts count.

## Pacing

Prototypes had shortened the tail in three of three runs by limiting parts to 1.5 times the log's rate. That is built in `2d5f1dd`, and removed.
Parts now omit the rows that the log holds, which took them from 2,940 to under 1,000 bytes an exchange in most runs.

| `comparison/busy.toml` at 4,000/s for 40 s; nine simultaneous pairs | Unpaced | Paced |
|---|---|---|
| p99 ms, best to worst | 38, 491, 1,444, 1,719, 1,871, 6,500, 7,877, 9,773, 23,675 | 40, 110, 556, 569, 1,574, 6,947, 11,182, 14,459, 43,778 |
| The mirror's peak MB: median; in the best run | 371; 341 | 390; 390 |

Other processes on the same cores decided the latency, so no gain is shown, and none is excluded. The cost is: nothing is trimmed until the oldest
parts are all replaced, so slower parts enlarge the copy. Repeat the comparison on a quiet machine before using it.

## Backfill and restore

A 1.3 GB store with an empty page cache. The second row also includes the change that writes a mirror's log once.

| Change | Before | After |
|---|---|---|
| A restore reuses its run buffers: peak MiB | 271, 279, 299 | 216, 219 |
| The mirror writes and syncs a part while the next frames arrive: MB/s | 327, 327 | 416, 438, 421 |

A purge delay of 10 ms in the allocator gave 179 instead of 280 MiB for 13.5 instead of 9.9 CPU-seconds, in one run on a 1.8 GB store.
