# Simulation and model checking

Problem: exactly-once must hold in interleavings that tests on real processes rarely reach. The
simulator and the model checker run the production handlers, so a finding is a bug in the product.

## Findings

Neither tool found a wrong result. Both of my guesses about where bugs would be, the `Deliver` rules
and the fence, were wrong. Every finding was a stall:

| Found within | Bug | Fix |
|---|---|---|
| 5,000 seeds | The timers of a departed account stayed for up to a day. | Cancel them on release. |
| 5,000 | A renewal that won against a claim left the account without timers. | Arm them again. |
| 5,000 | A relay dropped its claim after a stale register value; the directory then committed it, and the account had no home. | Read the register first, and never drop a claim once it is sent. |
| 5,000 | A superseded move request waited forever behind another. | Answer it from the register. |
| 20,000 | A replayed `Pull` restarted an export, whose source then ignored the real transfer. | Answer `Restart`. |
| 20,000 | `Retire` went to a stale cached home forever. | Look the route up after two rounds. |
| 20,000 | A lookup's result was routed by its account, not to the partition that asked. Retries had hidden this until the previous fix relied on lookups: 1,956 seeds failed. | The lookup id names the partition. |
| 1,000,000 | A flow that expiry had emptied stayed in memory under its old peer. After the next submit and a refusal, no scan found it. | Reload it when the peer differs. |
| 1,000,000 | A full flow quota refused `Cancel`, so messages stayed overdue for many windows. | `Cancel` needs no record. |
| 1,000,000 | A timeline full of acknowledged entries refused submits until retention ended. | Trim at once. |

The first million seeds failed 95 times, all on liveness. A campaign of CI's size would have missed the
last three bugs.

## Mistakes in the checkers

- The P4 check first demanded that a served route equal the register's, and failed 2,277 of 3,000 seeds
  on renewals, where the same home keeps serving. It now also accepts the next version with the same home.
- The second million failed twice. Seed 315580 had a timeline of 1,012 entries, and the order check
  expected them in one page of 1,000. In seed 634551 the simulated device named, in `after`, a key of an
  earlier incarnation, and waited forever for it to be saved.
- The model did not count ticks against their bound, so its search never ended and exhausted memory
  twice. It now fails any behavior longer than 250 steps.
- The order check allowed an entry to be dropped once any device had acknowledged it. It now needs every
  device: a core changed to trim after the first acknowledgement fails 88 of 300 seeds, and the real one
  passes seeds 0 to 23,999. The long campaigns ran with the weaker check.
- A panic ended a campaign without its seed, and made the search for a mutant depend on which later seeds
  other threads had started. A panic is now the violation `NoPanic`.

## Size of the search

Both accounts moving with one message is about 4,000 states. One tick makes it 1.6 million, because a
tick repeats every outstanding request and each copy can arrive anywhere. Two messages with both moves
and a tick did not finish in the six minutes that it was given.

## A limit that blocked a recovery

Each recovery leaves a permanent archive, outside every quota. The first limit refused an account with 8 archives at a relay.
It passed 30,000 seeds. In 500,000, seed 3,143,948 failed on liveness: an account recovered 17 times between two relays, one
was destroyed, and the other refused it for ever, although its archives were far below any quota. The count was the wrong measure.
The limit is now on their bytes, 8 full timelines, with a count of 64 for the other rows. Deleting the oldest archive would
never block a recovery, but could delete unread messages that exist nowhere else.

At `ec22a7c`, without read errors and with a weaker check of trimming, the first 1,000,000 seeds passed: 11.7 billion events in about 7 core-hours.
