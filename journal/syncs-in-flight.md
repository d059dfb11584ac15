# Several syncs in flight

Problem: with syncs of 10 ms, a commit took 24 ms and a message 50 (`limits/slow_syncs.toml`). A commit waited for the log's previous sync, and then for the
mirror's. The minimum is one sync for each of a message's two commits.

## The relay's log

A start used to treat any later record behind an incomplete one as damage. With several writes in flight, a power loss causes exactly that.

| Option | Result |
|---|---|
| Write in order, and overlap only the syncs | A disk may still store the writes in any order. On network block storage the write itself is the slow part |
| Allow any three records behind an incomplete one | Weakens the detection of lost records on fast disks too |
| **Each record states how many predecessors were in flight** | Chosen. Three spare bits of the sector's index. Without overlap, the bytes and the check are unchanged |

The first append after such a start truncates the file. Otherwise a new record of the lost one's length would be followed by a stale one, which the next start would replay.
A write that extends the file writes its zeros first, and one that starts a segment waits for all others.

## The mirror

Overlapping its journal would need a new format, and each record would have to wait for the direct writes that it lists. Direct writes already tolerate any order, because a start
follows the hash chain. So on a slow disk, appends of 4 KiB or more go to the source's own file, and so does any append while such writes are in flight. The journal still blocks the thread,
once a second. Every answer waits for all earlier writes, which also covers blocks that a second connection repeats.

## When to overlap

| Condition | Reason |
|---|---|
| Each of the last 16 writes took 3 ms or more | A fast disk keeps the path without threads. The minimum ignores waits behind a checkpoint |
| 4 KiB are waiting | Hundreds of quiet relays may share one saturated disk, whose group sizes must keep absorbing the load |
| Fewer than eight overlapped writes in a row took 1.5 times a single one | See below |

The first version lacked the third condition. On a saturated disk, behind a fault injector that serializes the real syncs of one file, its median was 185 ms against 128 without overlap (one pair, load
average 120). A disk that serves one write at a time makes each of four take four times as long, and then looks slower still.

Each overlapped write has its own thread and its own open file: the kernel reports a failed writeback once to each open file, so a shared one could confirm a lost write.

## Checks

`small/slow_disks.toml` cuts the power of relays and mirrors, fills a disk and erases one while syncs overlap. A unit test loses each subset of four records in flight. The unit tests failed for
each of five mutants: no truncation, a lag that is ignored, one that is too high, writes that finish out of order, and a mirror's answer that does not wait.

## One buffer

A group's payload was copied to append the mirror's head row, decoded again, and framed in a new allocation. The log now frames the payload and the head row directly, in a reused buffer. In
a profile, the remaining copies and the hash of the log's thread took under 0.5% of a relay, and its system calls 1.6%.

Writers now append their batch to the group's buffer, so the log's thread concatenates nothing and a commit has no allocation of its own. Encoding straight into that buffer would hold the
queue's lock, and a list of fragments would slow the hash and the cipher. The gain is below those 0.5%, and was not measured.

## A Raft log

Three things were serial: the leader waited for each group under 1 MiB, a follower read no request until the last was durable, and each log had one sync in flight.

| Three nodes, 500 messages/s each way, syncs of 40 ms; development build on a busy machine | p50 ms |
|---|---|
| Before | 152, 152, 140 |
| All three overlap, but the leader waits after any group under 4 KiB | 145, 138, 151 |
| The leader waits only while less than 4 KiB are queued | 291, 355, 399 at a load average of 200, where the first row had 264, 329, 255: no gain shown |
| The same in a release build on an idle machine, one run | 105, against 144 for `ae6e30d`; the minimum is 80 |

The second row gained nothing: the group after a large one has only 4 ms of commits, so every other group was small. `small/slow_replicas.toml` cuts the power of the leader, and then of all nodes, while syncs overlap.

## On an idle machine

One run of `limits/slow_syncs.toml` at `e8bda796`, with 0.8% CPU steal, failed without a violation. p50 at low load was 31.5 ms (limit 35), and p99 at 8,000 messages/s 103.6 ms (limit 100).
The worst second of the first five already had a p99 of 86 ms, so load explains little of the tail.

The rest of the tail came from new files, going by the code. A log started a segment with three syncs in turn: those in flight, the directory, and the record. At 8,000 messages/s that happens
twice a second. A mirror blocked its thread for a new file's first write, its directory and the journal. Both now sync the directory beside the first write, which saves the log one sync and the mirror up to two.
The gain was not measured by itself. With all other changes up to `e687445b`, and profile-guided optimization, one run passed: p50 32.3 ms, and p99 63.7 ms at 8,000 messages/s.
