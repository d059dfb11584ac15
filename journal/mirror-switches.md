# Mirrors stay put

## Problem

At full size, 294 of 400 relays switched 808 times in 6 minutes, and parts were 43% of the bytes sent to mirrors. The log gave no reasons. It now does.

| Cause | Change |
|---|---|
| A fixed 0.8 s of silence, which a machine that is short of CPU exceeds | Three times the longest recent commit, if that is more. A switch for silence counts as such a commit. A healthy relay still leaves after 0.8 s. |
| A closed connection caused a switch at once, and TCP's backoff looked like a silent mirror | The same mirror is dialed first |
| Two samples of a candidate against the current mirror's best commit; under load some candidate is lucky | Eight races against slow commits, which it must all win. Only the last sends the backlog, where both samples did. |
| One fast commit cleared a mirror's record, while 3 s of slow ones sufficed for any store | Slow time accumulates, fast time cancels a third as much, and the threshold includes the time of the copy |
| The current mirror's round trip rose by a 64th with each second's sample, and the others' once a minute. After a minute of load it looked 2.5 times as distant. | It rises once a minute, and a switch must save 10 ms |

In `starved_mirrors.toml`, where 20 relays stall for 0.4 to 1.2 s at random, ae6e30d switched 59 times in 60 s and this code 9 times; the p99 of the delivery delay was 1.9 and 1.3 s.
That is one run each on a busy machine, and the changes were not measured singly. Plain starvation was a weaker test than expected: ae6e30d switched 0 times with 60 relays on two saturated cores, and 5 times with 150.

## Why the largest relay left its standalone mirror

This is computed from the run's sizes; its log has no reason. The store had 4.9 GB, and the volume 15 GB free once the copy was gone. A mirror ranked as nearly full, and so below any peer
with room, when less than an eighth of its capacity plus a quarter of the copy was free: at a copy of 10 GB, or 2.04 times the store. The first refresh was due at 2.1 times, and the early one
for lack of room later still. So the relay left for a log that its next checkpoint would have replaced. On the peer its copy was incomplete and its room small, so it deferred new messages.

The replaceable log now counts as room, unless the relay has deferred messages for 5 s.

## Checkpoints

Bytes of parts for each byte of commits, in the model of `refresh.rs`, and the peak size of the copy as a multiple of the store. These are simulated.

| Lifetimes of rows | Log per stored byte | Copy within 2.25x | **With room** |
|---|---|---|---|
| Equal | 2.2 | 0.88 | 0.00, 5.0x |
| Within 30% of the mean | 2.2 | 0.89 | 0.06, 5.0x |
| From a tenth to three times the mean | 2.2 | 0.89 | 0.18, 5.3x |
| The same | 4.0 | 0.88 | 0.19, 5.8x |
| Nothing is deleted | 4.0 | 1.08 | 0.00, 4.0x |

With parts that are rewritten, a fifth and a copy of 2.25 times the store exclude each other: a whole checkpoint must then follow each 1.1 stores of log. So a mirror with spare room trades its disk, and
the time of a restore, for the link. One that is half full keeps the old bound. A restore or a takeover reads the whole copy, so it can take up to 2.6 times as long by the table, and 3.1 times by the bound.

A budget alone, with the old threshold, spent its whole fifth on whole parts (0.20 and 0.22 for equal lifetimes), where a slightly longer log makes them empty. So the threshold with room is three times the store.

## A mirror whose disk is full

`mirror_failover.toml` had a save of 4.4 and 5.2 s in two runs, against 1.5 allowed. The mirror restarted every 280 ms, and the relay stayed with it. The likely cause is that each boot reported the progress of a large frame before its write
failed, so that each failure counted as a first one, which earns a redial. Only an answered append now resets the count. One run then took 132 ms.

## The thresholds as built

While it can save nothing and finds no such mirror, room for 1.25 times its store suffices, and so does a draining mirror that holds its copy. A relay that finds a mirror only on its own machine confirms nothing, and `vireo admin status` says so.
For a test federation, `peers.allow_same_machine_mirror` permits such a mirror if there is no other; `doctor` then warns. Two nodes are on different machines if their
`/etc/machine-id` or their kernel's boot id differs; they exchange only digests of those.

With `mirror.count` above 1, the mirrors are either all directory nodes or none, because other mirrors cannot [export](../docs/takeover.md) what
a directory node also stores. A relay prefers `mirror.quorum` other mirrors to the full count of directory nodes, and `doctor` warns of the shortfall.

A relay first dials a mirror again whose connection is closed, or silent for 0.4 s. It leaves the mirror at once if that refuses the connection or a commit, and
after 0.8 s plus a round trip if it shows no progress. Recent long commits extend that time to three times the longest, up to 8 s; their weight halves
every 10 s. New commits resume on the next mirror while the older data is copied to it.

The relay also moves, without a pause, when its store outgrows the mirror, when that is [draining](../docs/drain.md), or when it ranks below another. A nearer one must
halve the round trip and save 10 ms. After four switches in two hours, each further one doubles the wait for such a move. The log gives the reason of each switch.

If the old mirror was only unreachable, that copy starts after up to 5 s. A mirror that returns with its data before the copy is complete
gets only the commits that it has missed, and becomes the mirror again.

If the mirrors answer that their copy is erased or damaged, or are declared lost, the relay confirms nothing until one has a complete copy again.
Mirrors that do not answer count only for the segments in which they form a quorum and that no other has lost, and for older data only if the first segment is among those.
The relay continues without a copy only if its own store is damaged too, or if the quota refuses the copy.

A commit is *slow* if it waits over 100 ms plus a round trip for a mirror. The mirror is slow if a commit has waited 8 s for it, whatever bytes arrive, or if its time with slow
commits, less a third of the other time, reaches 3 s plus 5 s for each GB of the store. From the second switch in 10 minutes, each doubles that. The relay then races another mirror
against eight slow commits, the last with as many bytes as are waiting, and switches if that is three times as fast in each. Its own slow link or processor therefore causes no
switch, and a [congested link](../docs/operations.md#a-congested-link) not even a test. It avoids a slow mirror for a minute, or an hour the second time, and
returns to a slow or silent one only after a test.

If a mirror's address changes, a start accepts another node with its key only if that holds its copy.

A switch needs the directory. A relay that reaches no mirror confirms nothing, so its devices keep their messages, and
`/readyz` says why. A store that was written without a mirror serves once its first copy is complete.

## Surges

The logs of the full-size run of `8cb0f091` give the reasons of its 174 switches.

| Reason | Count | When | Change |
|---|---|---|---|
| A slow mirror | 111 | 30 in the first 40 s of the load, and 72 in the 40 s from the burst. Most left the few machines with the most steal | The time of a surge counts a 16th |
| A mirror of a preferred kind | 43 | 40 switches for slowness had chosen a directory node, which was the third candidate | A slow mirror is raced against peers first |
| A former mirror has returned; a failed mirror | 8; 2 | After the crash, and after switches for slowness | |
| Too little room; the image mirror changes | 4; 6 | The largest relays, whose mirrors have about three times their store | A checkpoint that makes room is not paced by delay |

| Option for the slow mirrors | |
|---|---|
| A threshold of 45 s instead of 3 | Not built. A relay would bear a failing disk for that long at any time. |
| A weight by the commit's latency | Not built. An overloaded machine is slower than a failing disk, so it would be left sooner. |
| **The relay's own commit rate shows a surge** | Chosen. It is 1.4 times its average of 30 s, and counts for 30 s more. Each relay sees a surge of the federation without asking, and a mirror that fails alone is still left after 3 s. |

The price is that a relay bears an overloaded mirror for up to 48 s of a surge, unless a commit waits 8 s. The first version scaled only the slow time; a review found that it never left a mirror that is slow for most of the time, if surges recur.

At full size, these changes together left 13 switches of 143, in [one run](full-size.md#with-fewer-packets-and-mirrors-that-stay-through-a-surge). None was for slowness in the first minute or from the burst on, none chose a preferred kind, and no relay left
its standalone mirror. The killed relay was not restarted in that run, which would have added a few.

**Pacing could fill the mirror.** This is from the code, because the run of `334572ad` kept no logs. While commits were delayed, an image ran at 4 MB/s, and the log grew by 20 MB/s. The pacing ended only once the relay
deferred messages for lack of room, and 5 s later it left the mirror. That fits relay 0's 152,000 suspended submits and ten switches.
