# Runs on many machines

The results are in [docs/performance/scale.md](../docs/performance/scale.md). This is what the runs found.

## Equal shares of the receive budget

The first rehearsal (156,000 messages/s, 400 relays of Zipf sizes, four sites) had no violation and a p99 of 41 s. The
outboxes of the large relays grew linearly. The receiver divided its 16 MiB budget equally among the active peers, and on a
large relay all 399 are active, so each got the 48 KiB minimum. That is about 400 messages/s at a round trip of 180 ms, and
the links between large relays need 1,000 or more. No run on one machine showed it, because those have no delay.

Three quarters of the budget now follow each link's recent traffic, so every window holds the same duration of it. A purely
proportional rule has a fixed point at any split once the receiver is the bottleneck, which would starve a newcomer; the
equal quarter makes the windows converge.

| Outbox near the end of the load | Equal shares | By demand |
|---|---|---|
| Relay 1 | 75,729 | 1,934 |
| Relay 2 | 58,497 | 1,399 |
| Relay 3 | 38,815 | 1,208 |

The second run was 60 s long instead of 70 s and also had faster signature checks, so the table is not this change alone.
The outboxes went from growing to flat.

Wrong guess: that this would fix the p99. It stayed at 31 s, now all of it before the save. Relay 0 used 4.7 cores, the
network tunnel's two processes 1.8, and the machine had 8% idle. No larger machine was available, so the full run gives
relay 0 a share of 9%.

## Packing

I sized the full run for 500 µs of CPU a message, which was right on average (474 µs), and gave it 176 cores. That was too
few where it mattered: the placement balances shares and knows neither the tunnel's cost nor that some machines are half as
fast. Relay 5 alone gave 1.6 million of the 2.4 million `overloaded` answers. The p99 fell from about 10 s to 1.5 s during
the run, probably as route caches filled. There was no time for a second full run on more machines. The longest save took
143 s; I did not find out why one device waited that long.

A second run had 32 machines of 8 cores, the faster relay of [large-relay.md](large-relay.md), and a tenth of the accounts,
which was all that the remaining machine time allowed. Its p99 was 79 ms, nothing was refused, and the longest save took
5.6 s. That fits the 143 s being one device's series of `overloaded` refusals, but does not prove it. The three changes were
not measured apart. CPU per message rose to 587 µs, probably because unsaturated relays have smaller batches.

Generating the schedule took each shard 140 to over 350 s at this size, because each generates all 56 million messages.
That is the price of the design in [load-driver.md](load-driver.md); it was not profiled.

## Full width

Two runs failed because of the test tools.

1. After real power loss, five relays did not start: the launcher had written its own files without fsync, and they came
   back empty. It now replaces them atomically.
2. The checker reported 17,605 violations of invariant 6. The examples were accounts of the drained relay: the drain was
   started by hand, so the checker did not know of it and expected them at their first home. Now every device of an account
   with standby routes is audited through a session of its own, all must find the same home, and any home other than the
   first must be a standby relay at a higher route version. That run had no other violation in 5.4 million messages, and
   its p99 was back 11 s, 9 s and 10 s after the restart, the power loss and the partition.

The third run, with the same workload and faults, is the one in the documentation.
