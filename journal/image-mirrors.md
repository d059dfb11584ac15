# Image mirrors

## The problem

Three requirements conflicted.

1. A restore replays a bounded log. So an [image](mirror-copy-format-3.md) followed each 256 MiB of commits.
2. Checkpoints add at most a fifth to the commits' bytes. Images added 0.6 to 0.9.
3. After the loss of the mirror's disk, saves pause for at most 2 s. They paused for the whole copy: 3.5 s at 1.15 GB.

## Options

An exchange logs about 2.2 KB, and stores a body of about 1.0 KB that outlives any bounded log. These figures are computed from that.

| Option | Checkpoint bytes per byte of commits | Lost mirror |
|---|---|---|
| Another schedule on one mirror | At least 0.45, for the bodies. Small relays already sent nothing before 256 MiB, because a growing store is never a third of its log | Unsolved |
| Images refer to the bodies in the mirror's log | 0.2 to 0.45, for the tables. The log stays as long as its bodies, and a page needs about eight records | Unsolved |
| The same, and a second mirror with images | 0.8 to 1.3, because that mirror needs the bodies | Solved |
| The same, and an account's rows are logged before its first commit on a new mirror | 0.2 to 0.45 | Solved, but a restore from such a copy gives each account a new incarnation |
| `mirror.count = 2` | 2.2 to 2.8 | Solved, but a start after a crash needs both |
| **One mirror gets the log and rare images, and another the frequent images** | At most 0.2 to the first, and 0.6 to 0.9 to the second | Solved |

Only the last was built. The second transmission of each body, which the bounded replay costs anyway, becomes the second copy that the third requirement needs. **The sum of a large relay's bytes did not fall.**
The fifth holds for the mirror of the commits, and for all bytes of a store under 256 MiB. Only the fourth option could lower the sum, and it changes what a restore promises.

The fifth does not cover the first copy, a mirror without room for seven times the store, or the image after each purge, which comes every three days.

## Decisions

**The register lists it with a reserved boot id.** A new field would have needed new forms for the directory's rows and for ae6e30d. In memory it is a field of its own, so no rule of quorums or seals sees it.
An unregistered next segment was rejected: a restore could not find it.

**The two mirrors exchange roles.** A failed mirror stays listed as the image mirror, and its replacement trims no log for a minute. Otherwise each restart of a mirror would cost a whole copy, because the replacement is complete within a second.

**A relay serves during a restore only if there are two copies.** With one, the loss of that mirror's disk lost the commits of the restore, although they were on the relay's disk. A store without an image mirror is read whole first,
with up to 1.25 GiB of log.

**A restart continues the restore.** The marker lists the files that are not complete and durable. No bitmap of pages is needed, because a page may be written twice. The start finds the files by their content ids before it reads a row.

**The replay decides which pages it needs.** The size of the log since the image is no longer known from the mirror's listing, so the store asks for the first levels, or for all pages, once the replayed bytes call for that.

**Commits do not wait for the promoted mirror** while the old one is only silent. That would close the last window of [known issues](../docs/known-issues.md) for large relays, but a dead mirror must be replaced within 1 s.

## What the model found

`testing/simulator/tests/image_mirror.rs` has 347,038 states. With two images it has 7,803,056, and takes five minutes; that was run once. Each of its seven conditions has a counterexample.

Two of them were missing from the first build. If both mirrors had an image of the last commit, a restore could read the one that also took the next commits, and that mirror's loss left neither a complete copy nor a complete store.
A switch to the image mirror during a restore did the same.

## Measurements

One run each at `bba0f23c`, on a 32-core machine. [The results](../docs/performance/mirrors.md#backfill-and-restore) has the later ones.

| Workload | Result |
|---|---|
| `lost_mirror_disk.toml` | The image mirror was complete within 1.0 s of the kill. No delivery took over 475 ms. The relay then returned to its erased standalone mirror, with a whole copy and no pause |
| `failures_at_peak.toml` | Commits 2,017 MB; images 43 MB to the first mirror, and 1,535 MB to the second. 99% resumed 11.5 s after the failure, which **fails**; the host withheld 14% of the CPU time |

## At full size

In the run of `8cb0f091`, images filled the uplinks of the two largest relays. No packet was lost, so [the congestion signal](link-congestion.md) stayed off, and commits took 170 to 190 ms.

**The rate of copies now follows delay.** It falls by 30% in each 100 ms in which even the fastest commit took 10 ms over the last minute's minimum, or the fastest frame of the upload 50 ms. A smaller window alone would still take
its share of a link that commits fill. In the simulation of `bulk_rate.rs`, a constant increase of 10% left a queue of 27 to 45 ms at p90. With 1% near the last limit it is 7 to 16 ms, and the copy gets 84 to 93% of the spare bandwidth.

`mirrors/full_link.toml` reproduces it on a loopback of 400 Mbit/s with a deep queue. These are development builds on a shared machine; the last run had twice the delay outside the image too.

| During the first image | Median delivery delay of each second, ms | p90 of the criterion; 50 allowed |
|---|---|---|
| Before, two runs | 84 to 106 | 104 in the second |
| After, starting at 32 MB/s | 8 to 16 | **53** |
| After, starting at 12 MB/s, two runs | 6 to 33; 20 to 33 | 26; **50.5** |

The price: after the loss of a mirror's disk, the longest save rose from under 475 ms to 620 and 650, because the upload is paced until the loss is known.

**The largest relay left its standalone mirror for lack of room.** This is inferred from the sizes. Its log had filled half of the volume, so it began an image. The mirror's offer fell with each pack, while the relay still
reserved room for the whole store, so it counted as full, and left after 5 s. The packs of an unfinished image are now subtracted from that reservation. A catch-up also ends once a round is no shorter than the previous one; one had run for two minutes.

**The images' bytes were not cut.** Relay 2 sent 1,830 bytes of images for each exchange. Its store grew by about 950, which no schedule avoids; the rest is output of compactions and rows that were soon deleted. Twice the interval would save
about a sixth (estimated), and double the pause after a lost mirror disk. The smaller relays' figures, up to 1.2 times their commits, include their first image.

## The backlog after a restore

`failures_at_peak.toml` failed at `5b4e586d`: the restore took 1.2 s, but 99% resumed 13.8 s after the failure (1.5% CPU steal, 19% in the worst second). The relay's two cores were saturated until the backlog had drained.
In a profile of its first 4 s, on a shared machine, the event loops had 40% of the samples, handshakes and loads 19%, the background copy 19%, and the fetches on demand 5%.

For its first 30 s, the copy now pauses while the process uses over 85% of its cores. It is not longer, because levels 0 and 1 cannot be merged without the copy, and the relay's disk lacks the data meanwhile. The idle scheduling class was rejected: the copy holds locks that reads need,
and other processes could starve it.

The next run passed with 8.5 s, and the copy took 19 s instead of 21. **The change's own gain is not isolated**: that host had 0.1% steal, the build had other changes, and a plain kill also took 4.8 s instead of 6.1.

**10 GB.** `lost_large_disk.toml` failed with 13.8 s, at 18% steal. The relay served 2.7 s after its restart, having read 465 MB, against 139 MB in the smaller run. Devices then needed 3.3 s to return, because their backoff
had doubled once more, and the backlog took 6.7 s. Shorter logs between images would cut the first two, and add to the images' bytes.

Two earlier runs at 10 GB shared one volume of 79 GB. One had no image mirror, and the other's lacked room and had no image yet; it needs three times the store. They show what happens without one: the restore took 44 s, and a lost mirror paused saves for 82 s.
Both workloads now give the relay a standalone image mirror, and wait for its first image. `lost_large_mirror_disk.toml` then passed at `f72a2dd9`, with a longest save of 116 ms.
Its image was only 30 s old, and the image mirror had no limit on its bandwidth, so that is not the worst case.

## A takeover

It still reads a whole copy, now the newest image and a short log, before it moves an account. Serving from a stranger's files needs decoders of our own for indexes and filters.
It would also gain little. An exporter serves no device, and sends every byte to a destination anyway. A whole restore of 10 GB took 44 s, while the export of its 35,000 accounts takes 18 to 1,750 s (computed), after a default delay of 6 hours.

The export of 82 accounts that seemed to take 18.5 s ([remaining losses](remaining-losses.md)) included the scenario's `takeover_delay` of 12 s. In a repetition with 17.9 s, the export took 3.6 s: 0.3 s for the restore, and the rest at
about the minimum rate of 20 accounts a second, to which a busy exporter falls.
