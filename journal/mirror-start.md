# Mirrors: what a start may replace

A crash during a restore destroyed both copies: 0 of 80 messages remained. The restore applied over 64 records without a log. A kill in its
last checkpoint left a store without a position, which the next start took for unmirrored service, so it cleared the register. The simulator
could not find this, because it ran its own copy of the decision. `Startup::choose_step` now decides for both.

## Extending an old store

| Option | Result |
|---|---|
| Several log records for one sync | Not built. A torn write can leave record N+1 without N, and a later, different N of the same length would revive it. |
| One log record for a range of indexes | Not built. It changes the log's format for a rare path. |
| No log, but detect the partial checkpoint | The detection is built. Alone it would lose the old store, which is needed while the mirror has only a log. |
| **A sync for each record, or an atomic replacement if that is quicker** | Chosen. Both existed. The crossover, 64 KiB for each sync, is an estimate. |

## `mirror.enabled = false`

A staging copy with that setting replaced the receipt and the register. An offline command could release the mirrors only after a graceful stop,
which a stalled relay cannot make. `mirror.discard_copies` runs the ordinary start instead, and clears the register before the first unmirrored commit.

## Tests

- The crash-point test passes about 730 points. With the binary of `3adfe4f`, its replacing restore loses a saved message key.
- The model first did not end: a start could raise the epoch and crash without limit. With a bound on fences, one store fault takes 4.2 million states.
- A declaration of loss first stayed in force after its restore had failed, so a returning mirror was ignored. It is now withdrawn.
- The test of the model's mutants passed falsely while the unmutated walks failed, because any failure counted. Three rare conditions now have scripts.

## The rules in full

5. **Start.** It seals a mirror of every quorum of the last segment, and adopts the longest of their logs and its own. Its own
   counts only if that segment's writer wrote it. A mirror that has lost the segment counts only once all others have answered,
   and only if the relay's own log has reached that segment and is undamaged. Before a restore extends such a log, it raises the epoch.
   It checks the directory's receipt, copies to the new mirrors what only its
   own disk holds, and appends a segment. It is refused while another process renews the relay's lease.
   After a [restore of the directory](../docs/directory-repair.md), it first asks its standalone mirrors and the directory nodes for segments that continue the register
   and its own log, and appends those with their epochs. It waits for each mirror in `mirror.standalone`, until `declare-lost`.
   With an empty or old store, it also asks and awaits every directory node and the relays that last mirrored it.
   It empties the register only if that is older than its store, or if the store contains the sealed log.
6. **Cleanup.** The writer drops a segment once each current mirror is complete without it, and then removes former mirrors from
   the others. A mirror is needed for as long as a segment names it. A mirror deletes an unlisted segment
   once the register has reached its epoch, and never earlier. It deletes the listed ones too if none of them names its key, and it stores
   none with a later epoch. It refuses a segment that is more than 16 epochs ahead.
7. **Catch-up.** A mirror's older segment counts only up to the next segment's base. The writer reads the later records from the other mirrors,
   and appends them to a new segment on that mirror before it proposes the segment. For example, A stops after commit 100 is confirmed, and
   B stores 101 to 150. A gets those in segment 3, and is complete again from segments 1 and 3, even if segment 1 ends with another 101.
   Without a catch-up, the writer deletes the parts before the gap, unless they once completed a copy.
