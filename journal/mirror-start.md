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
