# Mirror copy format 3: restore on demand

## The problem

After the loss of its disk, a relay served nothing until it had read its whole copy: 22 s for 1.5 GB and 78 s for 10.6 GB, and an hour or more
for the largest relay (computed). Format 2 cannot do better. A part is current only together with every later commit, that log was one to six times the store and
had no index, and a part is one hash chain that can only be read from its start.

## Two designs

| | Sorted runs of rows | **The engine's own files** |
|---|---|---|
| The copy | A second LSM tree, which the relay writes and merges for the mirror. Bodies stay in the log. | The tables and blob files of one checkpoint, and the log since |
| A read during a restore | A further layer below the engine. Fetched rows are installed below the written ones. | The same tree, with holes in its files |
| Conditions that the model needs | 11, among them tombstones, races of fetches, and which log holds a body | 8, none of them about rows |
| Bytes to the mirror besides the log | 2.2 KB for each exchange of the largest relay (computed) | Whatever checkpoints and compactions write and keep until the next image |
| Copy and restore | Row by row | Byte by byte |
| State | Designed and modelled (`journal/mirror-copy-format-3.md` at `cbe2c0bf`), not built | Built |

The first design had rejected the second for three reasons. Two were wrong:

- *The engine has no hook for a missing block.* But all of our reads already pass through our own `View`, and `lsm-tree` exports its block decoders. A table with holes is read by 90 lines
  that follow its index, and a blob by our own reader. A compaction reads without that, so it is confined to the levels above the first hole, as during a sweep.
- *The format depends on the engine.* So does the store's, which every later release must open anyway.
- *It costs more bytes.* That holds; see below.

## Decisions

**Packs.** One part for each file was simpler, but a quiet relay writes a blob file every 30 s, and a mirror lists about 4,000 parts of a relay. A pack has up to 256 files of
about equal lifetime. Its first page lists them, so an interrupted upload resumes and a restart needs no local state.

**No tree of hashes.** Files are immutable, so a page is bound to its index and to the hash of the pack's list of checksums. The label of the image names its packs. One page then authenticates by itself.

**A crash discards the partial store.** A durable bitmap of pages would let a restore resume. But the start reads rows before it knows its mirrors, so it would have needed a second way
to find them. That could lose commits, and was [reversed](image-mirrors.md#decisions).

**A read of a missing page never fails.** An error would be taken for damage, and a move omits damaged rows. So a shutdown cannot cancel such a read, and exits after 5 s instead.

**Non-blocking reads are exact.** The timing heuristic of [cold reads](cold-reads.md) would block a partition on each miss while under 6% of the reads miss. A thread-local flag makes the missing page return `NotCached` instead.

**An exporter converts the files to rows.** `lsm-tree` decodes blocks without bounds checks, so the files of a malicious relay could have read an exporter's memory. A takeover therefore still reads everything first, though
only 1 to 1.5 times the store. Serving from those files on demand would need our own decoder for indexes too, and a paused mirror would then block threads that the exporter's own users share.

**Rows remain** for mirrors of `ae6e30d`, and for those with little room: a sweep can replace every file at once, while parts are replaced a 16th at a time. The rule that let their log grow to six times the store is gone.

## The model

`testing/simulator/tests/restore_on_demand.rs` runs the production rules that plan, select and trim images, with one row, 3 commits, 2 crashes or losses and 2 images. With 3 images it has 1,608,204 states and takes over a minute.
Without any one of its 8 conditions it has a counterexample. It does not model the seal and forks, which the mirror model has, several mirrors, or liveness.

## Mistakes

- A data block's `seek` returns false unless it finds the exact key. The first reader took that for the end of the block, and a scan skipped rows. The store's test compares 2,000 scans with a model, and failed.
- `mirror-restore-exceeds-volume` sent mail until the copy had 950 MiB. A copy no longer keeps the whole log, so that took twice as much mail, and its set-up failed in one of two runs. It now sends 950 MiB.
  That loosened it: the copy (677 MiB) fitted the volume (749 MiB), and the script ended before the restore. It now awaits the end, on a volume that is 105 MiB smaller.
  It cannot assert that the copy is larger than the volume, because a new image shrinks the copy to about the store: more mail gave 872 MiB, and 702 a few seconds later. With the longer log of [image mirrors](image-mirrors.md), it has its first form again.
- Missing pages counted as free space, so the replay and new messages could take their room, and the copy would then retry for ever. They are now subtracted, and deferred only if the image, the log and the reserve fit.
- A start removes a partial store before it has asked a mirror, so commits made during the restore depend on their mirror alone. This was fixed later. We had thought that keeping the files would double the space that a restart needs, and that no start could open them without the bitmap of their pages.
- The first build read levels 0 and 1 before it served, so that a checkpoint could always be compacted, and we took those for small. After a bulk load they had 3.7 of 10.3 GB. Their merges now wait for the pages.

## Measurements

[docs/performance/mirrors.md](../docs/performance/mirrors.md#backfill-and-restore) has the current figures. Where the time went at `72bcae40`, from the relay's restart:

| Store | Seal and plan | Required pages and replay | Until half of the deliveries resume | Until 99% | Background copy |
|---|---|---|---|---|---|
| 1.5 GB | 0.2 s | 1.8 s for 272 MB | 7.2 s | 10.8 s | 16 s, 80 MB/s |
| 10.3 GB | 0.1 s | 7.6 s for 4,022 MB | 14.6 s | 20.4 s | 50 s, 125 MB/s |

A kill without the loss of the disk, in the first run, took 3.4 s for half and 4.8 s for 99%. So most of the remaining time is the devices' backoff and the backlog of the outage; it was not profiled.
In the second run, p99 was 5.5 s from 14 to 54 s after the restart, against a requirement of 1 s.

At `e8bda796`, in one run each, the relay served 1.0 and 1.3 s after its restart, and 99% resumed after 7.3 and 9.4 s. The second run's p99 during the copy fell to 117 ms.
It still fails its criterion by 1.5 s: the fault ended after 3 s instead of 1. A kill without the loss of the disk took 6.6 s for 99%, counted from the kill.

**The price.** Images added 0.6 to 0.9 times the log's bytes (the log is taken as 2.2 KB), where parts had added at most a fifth. That bound needed a log of up to six times the store, which is what a restore had to replay, so both cannot hold.
In `vireo-compare`, the mirror's thread on the bottleneck relay took 0.29 cores instead of 0.15 (one run); the source's CPU time was not measured by itself. Two ways to lower the bytes are untried: leave the bodies in the log, as the first design did, and send an image right after a compaction instead of before one.

## A lost mirror

A relay still confirmed nothing until a mirror had a whole image. That took 3.5 s for 1.15 GB instead of 10 s, of which 0.5 s pass before the switch, and it still grows with the store.

| Option | Pause | Price |
|---|---|---|
| Confirm once `records` and `queues` have arrived. After a second loss, the other pages read as damage. | Grows with the accounts' state, which is 40% of these stores | A store with permanent holes |
| Log an account's rows ahead of its first commit | None | A restore from such a copy needs a new incarnation for each account, and a report of what it lacks |
| `mirror.count = 2` on large relays | None; it exists | Twice the traffic, and a start after a crash needs both |
| A second mirror that gets only images | The files since its last image | A place in the register for a mirror without a log |

The last one keeps today's rule and adds no state to an account, and [was built](image-mirrors.md).

## Images as built

An *image* (copy format 3) is the store's own immutable files at one checkpoint. A mirror gets one once its log has five times the store and 32 MiB, so images add a fifth
to the commits. It gets one earlier when it lacks room, or at 1.25 GiB of log if the relay has no image mirror. It sends only the files that the mirror lacks, in *packs* of up to 256 files. The last pack describes the image, and its label names the others; an image
counts only while all of them are present. A pack is sent again once a third of it is deleted, so a copy has at most 1.5 times the store, the log, and the next image's new files.

A pack consists of pages of 8 KiB, each encrypted and authenticated by itself under the pack's id and its index. That id is the hash of the pack's list of files, and of their checksums, so a mirror can present no other or older page.
The relay verifies each file's checksum while it sends it. `testing/simulator/tests/restore_on_demand.rs` checks these conditions of a [restore on demand](../docs/restore.md#serving-during-a-restore), and that each is needed:

- A read or an upload of a missing page waits. A compaction merges only the levels above the first missing page.
- A marker file lists each file until its pages are durable. A start takes all pages of those for missing.

The relay keeps every pack and segment until its restore ends. An exporter does not trust the files, so it converts them to rows with a decoder of its own, and needs room for both.

A segment's *image mirror* is in no quorum. The relay seals its earlier segments before it reuses or reads their packs, and adopts a new boot id only while the register shows its own segment.
When it takes the commits, the mirror that it replaces becomes the image mirror, and so keeps its copy. A relay serves during a restore only if another mirror than the image's is complete and takes the commits,
and discards a partial store only if the last segment's mirror is. `testing/simulator/tests/image_mirror.rs` checks these rules.
