# The directory's clocks

## One wrong wall clock stopped the federation

A step of 6 minutes on the leader suspended every submit, and `doctor` reported `OK` because it asked any node.

| Option | Result |
|---|---|
| Relays ask all voters | Three times the requests, and no help for relays of the last release |
| The leader only resigns | Submits stop until the transfer, 3 s or more, and for good if no other voter is reachable |
| Renewals carry the voters' median, and the leader resigns too | Chosen: no submit is suspended, and no message changes |

The nodes read each other's `GetStatus`, which has always carried the clock, so the median works in a group of mixed releases. A reading is kept against the monotonic clock.
Without that, one wrong clock and one stopped voter leave two values and no majority; the mutant `ForgetsSilentVoters` shows it.

A wrong clock ranks below isolation among a node's impairments. In the other order, the only voter that relays reach would have given its leadership away for a fault that the median already hides.

## The lease margin

The margin was 1%. chrony slews the monotonic clocks by up to 8.3%, and Linux allows 10%. With the leader fast and the relay slow, a lease lasts 1.1005 / 0.8995 = 1.223 times as long as the leader counts.

| Option | Result |
|---|---|
| `CLOCK_MONOTONIC_RAW` on both sides | It is not slewed, but excludes suspend, and relays of the last release would still need 11% |
| Shorten the granted lease | Relays would serve 19 h of an outage instead of the documented 24 |
| A margin of 25% | Chosen. A recovery from a vanished relay without a takeover takes 30 h instead of 24.2. |

`clock_slew.rs` finds two homes with the old margin, and none with the new.

## The readings

Each node reads the voters' clocks four times a second at their `address`, and extrapolates the last reading of one that is down. Of two middle values, the median is the one that has not stepped.

## A relay's clock as built

**Clocks.** No safety rule depends on a wall clock; [leases](../docs/recovery-rules.md#leases-and-claims) depend on the rate of monotonic ones. A relay whose clock is over 5 minutes from the
directory's suspends submits, expiry and collection, so a clock step leaves no lasting damage. The time that it
stores, tells devices, and uses for tokens and invites is then extrapolated, on a monotonic clock, from when the two clocks last agreed.
If they never did since it started, it answers `unavailable`. A step of both clocks by over 10 minutes has the same effect until it has lasted 5 s for each hour of its size,
at most 10 minutes, or the relay restarts. It is then taken as a correction, so give the directory its own time source.
For one delivery window, also across restarts, a forward step that the relay has seen counts toward no message's deadline and no device's idle time.
