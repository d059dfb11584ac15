# A silent mirror hid the loss of the only complete copy

**Found by** a tester of the fix of [L23](periods-with-one-copy.md) (a model), by reading. The developer (a model) showed it on real processes.

**Symptom.** Mirror A stopped, and its replacement B fell silent during the backfill. A returned with an erased disk, and the relay confirmed a message at once. After the loss of the
relay's disk, no complete copy existed.

**Cause.** Any listed mirror that did not answer counted as a complete copy. With two mirrors, so did one that was complete but no longer synced.

**Fix.** Silent mirrors count only for the log of each segment in which they form a quorum and that no answering mirror has lost, and the older data if that is the first segment. Any closed
connection makes the next segment wait for the listings.

The model refuted my first version. A start sends the records that only its disk has to its new mirror, so the previous mirror's log need not reach the next base.

The tester of this fix (a model) found two regressions, each of which stopped commits for a whole copy although no disk had lost anything:

- I had assumed a segment only if all of its mirrors were silent, so one that merely lagged behind the quorum counted as a loss. A rollback within the segment looks the same as that lag, and
  [stays undetected](silent-mirror-hides-rollback.md).
- A check that a switch had aborted left its answers behind. If that mirror then fell silent, its outdated tail looked like a gap. Only a check that finds a loss now stores them.

**Cost.** If one mirror has lost data and another is silent, commits wait for a new copy or for that mirror's answer. With several mirrors, a switch after a crash takes one more connection.

**Tests.** `mirrors::switching::silent_mirror_without_a_copy_does_not_hide_…`. The mirror model tries each set of silent mirrors, and fails without `Condition::SilentMirrorBound`.
The regressions have `silent_mirror_covers_the_lag_of_another_…`, `mirror-restarts-stall-commits` and `mirror-stale-listing-stalls-commits`.

Two of these checks were wrong at first:

- The script for the lag failed in 7 of 72 runs on two overloaded cores, before its first fault. It filled the store through mirrors with limited bandwidth, which the relay left as slow, so it
  had only one. The limit now follows the fill.
- The exhaustive search reported a hidden loss for a superseded writer, whose successor had deleted its segments from intact mirrors. The check of silent mirrors now applies to the register's last
  segment. The check that no commit is confirmed without a copy still applies to every writer.
