# Even waits in a burst

Problem: at 8,000 messages/s on a relay that carries 5,500, p50 was 2 s and p99 20 s. The queue holds 2 s. The rest of the backlog waits in the
devices, and chance decided whose retry found room. A refused device also restarts with one submit, and doubles that once in a queue's length.

A model of 25,000 devices with the library's backoff, and a queue of fixed capacity, had the same shape. Waits in seconds, as p50 / p99:

| Admission | 1.45x for 25 s | The same, sigma 1.5 | 3x for 20 s | Others' waits while 100 devices send 1.7x | While 500 do |
|---|---|---|---|---|---|
| Exactly in order of arrival (computed) | 5.7 / 11.3 | 5.7 / 11.3 | 20 / 40 | | |
| By chance, as before | 3.7 / 28.7 | 3.1 / 31.1 | 19.5 / 63 | 1.7 / 6.3 | 1.8 / 6.7 |
| A queue of 0.5 s | 3.0 / 31.3 | | 19.9 / 64 | | |
| A queue of 4 s | 4.5 / 26.4 | | 19.1 / 62 | | |
| Retries may exceed the queue | 4.1 / 26.4 | | 19.2 / 63 | | |
| A minimum age in proportion to the queue's length | 4.1 / 22.5 | | 19.3 / 59 | | |
| A minimum age that integrates the queue's excess, with `retry_after` | 5.7 / 12.3 | 5.7 / 12.3 | 20.0 / 41 | 10.5 / 23.7 | 11.4 / 25.7 |
| Also, a device keeps its age for 20 messages/s | 5.7 / 12.3 | 5.7 / 12.5 | 19.9 / 41 | 2.8 / 7.2 | 11.3 / 24.3 |
| **For 5 messages/s** | 5.7 / 12.5 | 5.3 / 27.6 | 19.8 / 47 | 1.8 / 4.6 | 2.7 / 6.5 |

Even waits and protection from heavy senders conflict: in order of arrival, everyone waits for a flood's backlog. The last row has a lower p99 than
chance in every column, so it was chosen. Its median is higher where the backlog is everyone's. It refuses 1 to 41% fewer submits, because a device
is told when its turn comes.

A key's timestamp is the device's claim, so an age counts from the device's first refusal at the earliest. `queue/burst_tests.rs` runs such devices against
the real queue at twice its capacity: p50 / p99 are 9.9 / 20.8 s, and 7.9 / 33.8 s without the minimum age.

## The bounds of the queues

By reading, each channel, queue and spawned task of the client API, the peer links, the drain and the transport has a bound:

| Queue | Bound |
|---|---|
| Connections, waiting handshakes and their tasks | The connection limit |
| A session's requests, their tasks and its output | 2 MiB reserved, and 6 MiB of output |
| A peer's frames and the tasks that answer them | Each holds a permit, and the link is not read above its limit |
| A link's send queue | 8 MiB, 64 bulk frames and 128 chunks of attachments |
| Durable batches, whose channel has no limit | The writer's congestion limit, and 16 MiB of held outputs |
| Cold reads | 1,024 parked inputs |
| Wake-ups; chunks of attachments; checks of ephemeral messages | 100,000; 1,024; 16 for each recipient |
| A drain's candidates and offers | Two pages; 4,096 moves |
| Directory queries for claim delays and reachability | One for each peer; one |

Two channels of the library have no limit of their own. A session's commands are bounded by its callers. A browser's WebSocket cannot be paused, so the frames that a slow page has not read
are bounded only by what its home sends: an honest one sends at most the timeline's quota. That is not fixed.

## Refused messages in a timeline

An overloaded run with a delivery window of 30 s reported seven refused messages that were in a timeline. Of the final refusals, only
`key_too_old` can follow a save: the answer was lost, and the retry came after the key's collection. The API defines that code as an unknown outcome, so the
checker was wrong to call it definite. It still counts the send as failed, and as a wrong answer if the refusal comes within the window. That run's
history was not kept, so this rests on the rules and on the codes of its examples.

## Goodput in a burst

A one-core relay with 5,000 sending devices keeps up with 15,000 messages/s, and not with 17,000. One run each on a quiet machine, beside other workloads on the same disk:

| Offered for 20 s | Mean goodput until the backlog's end | Lowest | p99 after it | Peak MiB |
|---|---|---|---|---|
| 46,000/s, at `2f54037d` | 16,600/s | 11,600/s for 3 s | 24 ms in the next 3 s | 267 |
| 131,000/s | 20,200/s | 12,600/s for 5 s | 29 ms in the next 5 s | 339 |

Goodput exceeds the capacity because a device with a backlog sends several submits in one packet. The dips are not caused by the overload: offered 13,000 to 15,000/s, the same relay saved 11,000/s for 3 s.
They are probably checkpoints and compactions, which had up to 16% of the core in a profile.

At `0678cc88`, 46,000/s for 20 s, two runs side by side. The capacity of 15,000/s was not measured again.

| | Mean | Lowest second | Lowest 3 s | Lowest 5 s | p99 in the 10 s after | Peak MiB |
|---|---|---|---|---|---|---|
| Default | 18,150 | 11,573 (77%) | 13,368 (89%) | 14,327 (96%) | 21 to 24 ms | 578 |
| The threads of checkpoints and compactions at nice 10 | 16,478 | 4,726 | 12,355 | 12,690 | 19 to 23 ms | 576 |

A lower priority made it worse, as [`SCHED_IDLE` had](storage-pacing.md). On one core that work takes 15% while it is paced and half once it is behind, and a saturated relay has no idle time to give it.
A floor of 90% in each second would need it spread evenly over all seconds, which its pacing by lag does not do.

At `c655a860`, 151,000/s for 20 s gave a mean of 19,700 over 159 s. The lowest 1, 3 and 5 s had 49, 64 and 81% of 15,000, p99 was 25 to 32 ms in the 10 s after, and the peak 628 MiB. Six other runs used the disk meanwhile.

## Other overload workloads (`c655a860`)

One run each, with all nodes and the driver on 7 cores, beside the run above. No invariant was violated. The failures were measured too late to be examined, so the shared cores and disk are not excluded as their cause.

| Workload | p99, ms | Limit | Verdict |
|---|---|---|---|
| `mass_reconnect` | 444 from 8 s after the reset; 21 from 13 s after the kill | 200 | Fails: 99% had resumed after 9.1 s, at about the rate of [other logins](reconnect-storms.md). The driver lagged by 11 ms. |
| `hot_accounts_one_core` | 47 | 40 | Fails |
| `inbound_starves_submits` | 131 during the burst; 13 after it | | Passes |
| `large_messages` | 1,587 | 100 | Fails, and its backlog took 60 s to drain |

At `0678cc88`, `limits/broadcast.toml` and `limits/hot_recipient.toml` passed, with a bystanders' p99 of at most 52 and 39 ms. The other workloads of `overload/` were not run again.

## Faults in a burst

`overload/faults_in_a_burst.toml` gives a one-core relay 12,000 messages/s each way for 30 s, syncs of 20 ms and a link of 50 Mbit/s. It is killed, its mirror loses its disk, and a peer drains into it.
Nothing collapsed in two runs. No invariant was violated, the drain took 12 s, the relay repeated 1.9% of its transmissions (it was killed once), and p99 was 38 ms within 5 s of the backlog's end.
Neither run has a valid verdict, because the driver lagged by 58 and 320 ms. The bystanders' p99 was 365 and 1,600 ms, against the workload's 250.
