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

## What a seed covers

A seed runs the production state machines of 2 to 4 relays, their leases and the directory, with
simulated devices, disks, clocks and network. It selects its own subset of faults: loss, duplication,
reordering and replay of packets; one-way partitions; power loss; pauses; clock steps; slow and full
disks; read errors; cache misses; stale directory replicas; directory elections; drains, also by relays that are not closing; and a destroyed relay. Accounts move, recover and block each other
meanwhile, with delivery windows from 1 s. Storage, Raft, TLS and signatures are not part of it.

P4 is checked after every event. So is *account control*: a hop is offered, goes to an open relay from a closing one or from a cell of the same fleet, clears no claim and
defeats no route of the account's own. Once faults stop, every message must resolve, every move must end, no account with a standby policy may remain on a draining relay, and
all deduplication state must be collected (key and queue rows are exempt in seeds with a recovery). A seed replays exactly. A campaign fails if any of the
protocol rules never fires. The tests run 4,000 seeds. [performance/faults.md](../docs/performance/faults.md#simulation) lists the long campaigns.

## The model checker's bounds

`vireo-sim exhaustive` searches every order of events with [stateright](https://www.stateright.rs), on
the same handlers and checkers: one flow, whose sender and recipient move between two relays. A *tick*
advances one relay past every timeout and one delivery window. A *fault* is a crash, a repeated packet or
a delayed directory response; loss and reordering are unbounded. Each column is an option of the command. No state within these
bounds violates a promise:

| Messages | Sender moves | Recipient moves | Recoveries | Ticks | Faults | States at `194d888` |
|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 0 | 1 | 0 | 1,382,136 |
| 1 | 1 | 1 | 0 | 0 | 1 | 189,276 |
| 2 | 1 | 1 | 0 | 0 | 0 | 7,579,780 |
| 1 | 2 | 1 | 0 | 0 | 0 | 63,470 |
| 1 | 1 | 2 | 0 | 0 | 0 | 52,667 |
| 1 | 1 | 1 | 1 | 0 | 0 | 66,985 |
| 1 | 0 | 1 | 0 | 1 | 1 | 376,138 |
| 1 | 1 | 0 | 0 | 1 | 1 | 342,870 |
| 1 | 0 | 1 | 0 | 2 | 0 | 251,741 |
| 1 | 1 | 0 | 0 | 2 | 0 | 249,690 |
| 2 | 0 | 0 | 0 | 3 | 1 | 12,310,131 |

`--invalid-message-count` adds a device that [tags an invalid signature](../docs/protocol.md#invalid-envelopes), `--old-relay` a relay of version 3, and `--invented-route-count`
a peer that invents an unsigned route. `tests/model.rs` checks those, each with its mutants.

With offers there are three relays, of which any may close, and moves and recoveries go to any of them:

| Messages | Recipient offers | Closing relays | Recipient moves | Recoveries | Ticks | Faults | States at `8ac4128` |
|---|---|---|---|---|---|---|---|
| 0 | 1 | 1 | 1 | 1 | 0 | 1 | 2,201,605 |
| 1 | 2 | 2 | 1 | 0 | 0 | 0 | 900,730 |
| 0 | 1 | 1 | 1 | 0 | 1 | 0 | 52,594 |

## Mutants

The core's `mutants` feature, which only the simulator enables, adds deliberate defects (`cargo run -p vireo-sim -- --mutant NAME`); a release build
contains none. `cargo test -p vireo-sim` requires the simulator or the model checker to catch each.

| Mutants | Caught as |
|---|---|
| `no-cancelled-check`, `no-previous-key-check`, `append-after-expired-key`, `no-flow-floor-check`, `no-probe`, `retire-on-timer`, `expire-transmitted`, `transmit-while-fenced` | P1 |
| `no-skipped-key-check`, `cumulative-delivered`, `cumulative-cancelled` | P1, only by the model checker with `--skip-count` |
| `no-destination-probe` | P1, only by the model checker with `--outdated-routes` |
| `move-omits-flow-records`, `move-omits-last-key`, `move-omits-transmitted` | P1 |
| `unfence-on-timeout`, `trust-unconfirmed-sender`, `barrier-overtakes-claims` | P4 |
| `move-omits-key-records`, `reply-before-sync` | a saved key that the home does not know |
| `cache-uncommitted-route` | a message that never resolves |
| `export-without-offer`, `hop-outranks-own-route` | account control |
| `keep-overtaken-import` | a move that never ends |

`exhaustive --directory-mutant NAME` removes one of the directory's conditions for a hop. The model checker catches `open-source`,
`closing-destination`, `pending-claim` and, with `--fleet`, `unlisted-source`, `unlisted-destination` and `other-fleet` as account control, and `void-release` as P4.

## Erased disks

`DiskLoss` restarts a relay, in half of the cases with the commit that was in flight, which a mirror may have although its outputs were never released. Until the fault ends, the first read of each page fails with `NotCached`.
The 4,000 fixed seeds found no bug. A first version failed 13 of them, because the checkers learn of a commit from its outputs and had not seen those. The fetches themselves, and the loss of a mirror, are only in the mirror models.
