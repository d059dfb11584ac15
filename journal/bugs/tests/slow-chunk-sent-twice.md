# A move sent a slow chunk twice

**Found by** CI: `slow_links::chunk_that_takes_longer_than_the_export_timeout_is_sent_once` counted 482 kB for an account of 240 kB. That run's log was lost. There are two causes.

**An election.** At a load average of 390 on 32 cores, 2 of 20 runs failed with that count, and in both the replicated destination had changed its term during the copy.
A new leader has to fetch the chunk again, so the test was wrong to depend on 15 s without a stall of 450 ms. The tests of that file now give the destination an election timeout of 10 s.
The link's own failover timeout of 1 s, which they are about, does not follow it.

**A repeated pull.** A pull's timeout starts in its handler, but the pull leaves after the commit. If that took over a second, the repetition left with it, and the source answered both.
With 1.5 s added to each sync of the destination, the move did not end within 90 s in 2 of 2 runs. The same delay at the source did no harm.

| Option | |
|---|---|
| The source ignores a repetition for some time | Not built. Its own reply also waits for a commit, so no time is right. |
| The destination counts from the release of its pull | Not built. The core does not learn of releases, and a destination of `ae6e30d` would still repeat. |
| **The link drops a chunk whose first copy no `Pong` has confirmed** | An open connection loses nothing, so this needs no time. That move takes 28 s and sends the chunk once, in 2 of 2 runs. |

**Test.** `link::chunk_is_sent_again_only_after_its_first_copy_has_arrived`.
