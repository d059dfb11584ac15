# The load driver

## Problem

The driver must check every one of up to 56 million messages, hold 2 million connections with 20,000 descriptors a
process, and on one machine share 32 cores with the relays without adding to the latency that it measures.

## Shards that derive the schedule

A coordinator could generate the schedule and send each shard its part. Instead every shard generates all of it and keeps
the messages from and to its own accounts. That repeats the work, but in parallel, and the recipient's shard then knows what
to expect without any message during the load phase. The join afterwards needs no identifiers, because both shards list the
messages between them in the same order: one byte a message one way, and a key, a hash and a time the other.

Each shard has one thread, so no task wakes another core. The pacer uses a `timerfd`, because Tokio's timer rounds up to a
millisecond and the latency goal is 2 ms. On dedicated machines the p99 scheduling lag was 0.7 ms at 22,000 messages/s
(16 shards) and 2.6 ms at 156,000 (128 shards).

## Set-up through the client API

Bulk-loading the stores offline would be faster, but needs a second writer of every stored format. Registering through the
API keeps one path, and it exposed a real defect.

| Variant | Registrations/s |
|---|---|
| 17 relays, 16,384 registrations in flight, spread evenly | 39,000 |
| 400 relays, the same (directory on 4 cores instead of 8) | 3,300 |
| 400 relays in four sites, 256 accounts to one relay at a time | 20,000 |

Wrong guess: that enough requests in flight make batches by themselves. Each of 400 relays sent up to 16 concurrent requests
with about one operation each, and the directory spent its time on single signature checks and 300 blocked threads. The
driver now sends batches, and the directory runs its transactions on one thread.

## The audit

Most recipients are offline, so the audit reads from up to a million devices.

| Variant | Devices/s | Where |
|---|---|---|
| A TLS connection for each device | 2,900 | one machine, shared with other work |
| 64 devices log in one after another on one connection | 20,000 | 8 dedicated machines |

The machines differ, and handshakes then used a slow curve, so the ratio overstates the gain. Devices of moved accounts
still use a session of their own, because finding the home is part of what is audited.

The audit reads, asks for statuses, and reads again. With one read, a message delivered between the read and the status
query looks lost, which would make every overloaded run of a capacity search look like a safety failure.

## Ending the drain

The first rule was that every online device has as many messages as were scheduled for it. A workload in which messages
expire then always waited for its timeout. Such a device now asks its home for the last position.

## The driver's own CPU

At 90,000 messages/s (`large_relay_short.toml` at multiplier 2) the shards use 7.0 to 7.3 cores, about 80 µs a message. A
profile of one shard at a quarter of that rate, on a busy machine, is flat: system calls 28%, signing about 13%, and no other
function of the program above 3%. Another 16% was disk interrupts, because the kernel ran the shard on the core that takes
them; confining the shards removes that. Fewer acknowledgements would save system calls, but the real client acknowledges
each batch too, so that would have made the workload easier.

A later profile, at 5,600 messages/s in one shard: kernel 29 to 41%, signing 18%, Tokio 10%, the session 7%, TLS 6% and the driver's own code 1.5%.
Each pair below ran at the same time on a busy machine, with two relays and the traffic of `large_relay_short.toml`.

| Option | CPU-µs a message, before and after | Decision |
|---|---|---|
| At most one wake-up each millisecond (5,600 messages/s) | 114 and 110; 84 and 87 | Dropped: it adds latency, and showed no gain. A busy machine already delays wake-ups, so an idle one may differ. |
| Signing with `ring` | One signature takes 26 to 30 instead of 19 to 26 | Dropped |
| Signing during the setup (2,800 messages/s) | 85 and 67; 97 and 78; 114 and 93 | Kept. The setup does that work instead, and a shard holds about 125 bytes more for each message. |

The rest is the real client's sockets, TLS and tasks. A separate minimal client would be cheaper, but the benchmarks would no longer test the library.

Set-up and audit repeated key derivations: each shard derived the id of each of its recipients, and the audit derived each
account's id again. Now only the owning shard derives it, and the shards exchange ids. On `shutdown.toml`, two runs each,
registration and preload fell from 24.1 and 21.3 s to 20.5 and 17.7 s. The audit did not change (26 and 24 s, then 29 and
25 s), because there it waits for route lookups.

## The first capacity search

Three one-core relays with 10,000 accounts took ten runs: the search passed at 3.05, failed at 4.42, and bisected to three
passes at 4.22 (8,416 messages/s). Nothing went wrong in it. Reading the code beside it found two gaps: a node that crashed
counted as overload, so the search went on and could succeed, and a result bounded by the driver's lag was reported as the
relays' capacity.

## Gaps that a review found

All were found by reading; no run is known to have been affected, and the small workloads pass the added checks.

- A device that got an empty page before the end of its timeline passed, if another device had read the messages.
- After a move from A to B and back, the audit compared only the home, so A's old copy would have passed.
- An early expiry that only a resubmission returned was not counted, and a lost aged key made a run `incomplete`, not `fail`.
- A `decommission` of the directory or of one node was accepted, and exempted whole relays from the audit.
- If a node's first scrape timed out, its counters included the setup.
- Shards measured their clock offset only before the setup, so the drift between machines during it entered each latency.
  Its size in the earlier runs across machines is unknown. They now measure again before the load phase.

## Scheduling lag with 400 relays and a partition

Such runs were `invalid` although each shard used a tenth of a core. The first guess, a slow search for a free port in
`connect`, was wrong: the shards' system time stayed flat from 190,000 to 275,000 sockets. At 3,000 messages/s the lag did
not appear at all (0.4 ms). At 10,000 messages/s with 200 relays cut off for 15 s, `/proc/PID/schedstat` showed it: in the two
seconds after the partition ended, the 32 cores had 1% idle time and the 16 shards waited 12 s per second in the run queue,
against 0.3 s otherwise. Every relay reconnects and sends its backlog at once, and a shard gets the share of one relay.

Nodes now run under `nice -n 10` when there are more than 64. Reserving cores for the shards would take half of the machine
from the relays. Three alternating runs of `federation.toml` at multiplier 2, 40 s, with that partition, on an idle 32-core VM:

| Nodes | p99 lag, ms | Verdict | Messages per CPU-second |
|---|---|---|---|
| Normal priority | 38.9, 32.7, 35.0 | invalid | 1,276 to 1,305 |
| `nice -n 10` | 4.7, 2.7, 4.5 | pass | 1,293 to 1,371 |

The same samples showed the proxies' user time rising from 0.7 to 1.9 cores during the partition, because each blocked
connection polled the link table every 20 ms. One task now polls for all of them; that change was not timed alone.

## A proxy out of descriptors

The proxy kept each connection attempt to a blocked node for 30 s, even after its client had closed it, and then forwarded
all of them to the restarted node. 4,500 devices with a 0.6 s timeout thus added up to 7,500 descriptors a second. A real
network drops those packets, so the proxy now closes such an attempt with its client. A proxy that still runs out ends the
run with that error.

## A proxy out of ports

`restart.toml` filled its disk, and the proxy then ended with `Cannot assign requested address`. A model at a tenth of the size, in a network
namespace with 2,823 ephemeral ports (64 relays, 4,000 messages/s), passed with enough disk and failed the same way with 700 MB. Two causes add up:

- Nodes bind their source address with port 0, and Linux hands out the odd ports for that. `connect` never picks a port that any socket has bound,
  on whatever address. In a test with 1,000 ports, 4,000 such sockets left 500 for one destination; in the model they held 1,405 of the 1,411 odd ports.
- The proxy's connections to the failed large relay were short, and 1,403 of them in `TIME_WAIT` held the even ports.

Wrong guess: that relays which redial a partitioned peer fill the whole range by themselves. No source address had more than 66 sockets in one state.

`IP_BIND_ADDRESS_NO_PORT` in the nodes left all 1,000 ports in the test, but only doubles the limit, and no dependency offers it without `unsafe`. The proxy
now falls back to one of 255 other loopback addresses. The model then reached its drain phase, with 1,466 such sockets to that relay at one point.

## The cost of a full-size run

Each shard spent 4 minutes on the schedule of [the full-size run](full-size.md), with 40 million messages. The hash is the same after each step.

| Step | CPU-seconds, one run each on a busy machine |
|---|---|
| Before: 55% in a binary search of 28 million cumulative weights, 35% in the choice of sender and online contact | 195 |
| Buckets that narrow the search to four weights, and one bit for each online account | 114 |
| A tree with eight sums in a cache line instead of a Fenwick tree | 89 |

The rest is cache misses that depend on each other, about ten a message. Dividing the streams among the shards would remove most of it, but it
changes every schedule, and so every comparison with earlier runs.

The report names the relays behind the tail from counts by pair of homes. Percentiles by relay alone were not enough: each peer of a failed large relay
has over 1% of infinite samples too, and the latency without a set of relays cannot be derived from them.

## How a run works

The coordinator starts the nodes, applies the faults and samples each node. The accounts are divided among *shards*:
single-threaded processes that each derive the whole schedule from the workload, and drive and check their own accounts.
After the audit, the sender's and the recipient's shard exchange their record of each message.

- Latency starts at the scheduled send time, so it includes the driver's own lag and the client library's queueing.
- A payload is its message ID and random bytes. Sent and received messages are compared by key and by a 64-bit hash of
  the payload, the sender, the device and the recipient.
- Without faults and device events, and with a delivery window of a day or more, a shard with up to 2 million messages signs them during the setup.
  Their keys are then older than their send times by the rest of the setup.
- Accounts are registered through the client API, with every signature check and directory commit.
- Each sending device fetches its [tag keys](../docs/protocol.md#tags), as it would have on earlier days. Before every 20th message of the load it drops the key of the recipient's home, so that
  this home verifies the signature and issues the key again.
- The drain ends when no operation is pending, every online device has its messages, no fault is active and every relay
  reports an empty outbox. The audit does not rely on that report. It gives up on a relay that has not answered for two
  periods of 120 s, or that delays one of its six steps beyond a shard's `--audit-step-timeout-s`, and counts its messages as unreadable.
- Core limits are CPU affinity masks. The driver, the directory, standalone mirrors and the fault proxy stay off the cores of a relay that has several to
  itself, if that leaves them half of the machine.
- More than 64 nodes on one machine run at a lower priority (`nice -n 10`), so that their bursts do not delay the driver.
- [testing.md](../docs/testing.md) describes how faults and delays are applied.

## Details that the workload format leaves open

- Preload messages have no lost responses, resubmissions or replies. A criterion that names their stream ignores `interval_s`.
- A criterion takes `streams` only for a message metric, and `cohorts` only for a move or catch-up metric.
- Round trips and download limits start with the load phase, except that mirror connections always have their round trips.
- The clock tolerance includes the driver's clock, whose offset is 0, and 1 ms for the resolution of a message key.
- A message whose outcome is missing because a relay did not answer the audit fails the run as `readability`, apart from
  lost messages (`exactly_once`) and pending ones (`resolution`).
- A device that cannot read to its home's newest position in the audit violates invariant 5. A home that serves an older
  route version than the account's last completed move violates invariant 6.
- A probe is repeated each second while the former home answers with a retryable refusal, such as `moving`.
- Hops of one account from different `[[moves]]` entries run one after the other; the wait counts as move duration.
- A negative metric value counts as 0. Verdicts are exact; reported values have three significant digits.
- A violated invariant makes a run fail even if it is also invalid or incomplete. So does a node that exceeds its memory
  limit or exits without a fault.
