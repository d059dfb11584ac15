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
That is the price of the design in [load-driver.md](load-driver.md).
Its cost is mostly not the search for weighted contacts: a cache-sized index for that took it from 156 to 134 s, and was not kept.

## 30 million accounts on enough cores

| Run | Relay machines | Driver machines | Directory leader | Registrations/s | p99 above the network |
|---|---|---|---|---|---|
| First, an early build | 40, 176 cores | | | 66,000 | 3.5 s |
| `6d1a329` | 36, 288 cores | 16 of 8 cores | 4 cores, 95% busy | 33,000 | 126 s |
| `f2d8907` | 40, 320 cores | 36 of 4 cores | 8 cores | 97,000 | 185 ms |

In the second, each second's p99 of the whole delay was at most 200 ms from second 40 to 133. Then about 2% of the submits stopped
until the load ended. No relay refused anything or logged a warning. One driver machine had retransmitted 7.2 million TCP segments
and opened 1.9 million connections, against about 15,000 and 173,000 on the others. Its 126,000 devices shared one tunnel thread that was 79% busy
before. Presumably their reconnections after the first timeouts kept it saturated; what started it is unknown. Real devices do not share
one link, so I changed the setup and not the workload or the client.

For the third I timed a loop and an fsync on each machine, dropped the slowest, and put the largest relays on the fastest. Its
driver generated the schedule before connecting to the coordinator, so that the relay machines could start later. The median second
had the same p99 as the whole passing run with 3 million accounts (182 and 181 ms, network included). Only the outboxes of the three largest
relays ever grew, and the second and third only together with the first. The machine time did not allow a fourth run.

The shards used to measure their clock offset only before the setup. The effect on the runs before `6d1a329` is unknown.

## Growth

With an early build and one relay on each one-core machine, a message cost 1,014, 1,031 and 1,050 µs at 25, 100 and 400 relays, and
the median relay had 44, 45 and 50 MiB. The current figures are from 8-core machines, where each relay has more partitions, so the
two series cannot be compared.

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

The final code ran on 100 machines, which was all that the machine time allowed. Its first run had no violation and the same recovery
times, but failed with a p99 of 139 ms above the network. I had put the driver in the near site, so the distant relays' devices were
45 ms from their home, which the workload does not subtract. With the driver in a site of its own it was 94 ms. That is close to the 90 ms
round trip of a route lookup from the distant site; a read replica there should remove it, and was not tried.

## Full load without mirrors

400 relays, 5 directory voters and 4 read replicas in four sites with round trips of 20 to 280 ms carry 156,000 messages/s,
about 98% of them across relays, and 63 moves/s. The measured interval is 5 minutes.

| | `full_load.toml` (`f2d8907`) | `full_rate.toml` (`4d883d1`) |
|---|---|---|
| Accounts | 30 million, registered through the API at 97,000/s within 20 ms of the directory's leader | 3 million |
| Connected devices | 2.02 million | About 300,000 |
| Relay machines of 8 cores | 40, the fastest of 44 | 32 |
| Invariants, in 56.2 million messages and 22,705 moves | **No violation** | **No violation** |
| Latency above the network delay, p50 / p90 / p99 / longest | 13 ms / 37 ms / **185 ms** / 7.8 s | 20 ms / 39 ms / **79 ms** / 2.2 s |
| Move duration, p50 / p99 / longest | 0.6 / 1.6 / 3.6 s | 0.6 / 1.6 / 7.1 s |
| Submits refused as `overloaded` | 1,355 | 0 |
| Relay CPU | 100 cores | 92 cores |
| Relay memory, largest / median | 1,875 / 237 MiB | 1,280 / 144 MiB |
| Directory | 3.4 cores in all; 6.7 GiB of disk a node; 0.5 GiB of memory on a follower, 2.2 GiB on the leader | 2.2 cores in all |
| Route lookups, mean of 6 minutes from empty caches | 20,500/s | 12,700/s |
| Retransmissions | 0.02% | 0.02% |

**The 100 ms target is missed with 30 million accounts, and holds with 3 million.** The delay comes in bursts, in 65 of the 300
seconds, from the machine of the largest relay (14,000 messages/s each way). That relay gives every `overloaded` answer, and its outbox grows in
the bursts. Its machine retransmits 131,000 TCP segments, and no other more than 22,000. The likely limit is the tunnel's single
thread, which was 86% busy in one sample; the relay itself uses 3.3 of the 8 cores, and none of its commits takes over 256 ms.

The driver needs many machines too: the run has 36. With 16, the network of one collapsed under its 126,000
devices for four minutes, which gave a p99 of 126 s and no violation.
