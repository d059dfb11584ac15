# Reconnect storms

## Problem

After a restart, a one-core relay answered the `ClientHello` of all 16,000 devices in turn, and each handshake's next step
waited behind all of them. No handshake finished within the clients' 600 ms, and each retry started another. In
`reconnect_storm_at_relay.toml`, release 9da5c7d had still not saved 965 of 1,200 messages at the end.

## Options

| Option | Finding |
|---|---|
| A limit on concurrent handshakes | Not built. The right limit depends on the clients' round trips, and slow clients would hold every slot. |
| Accept only at the handshake rate | Not built. The kernel's queue serves the oldest first, which is the client closest to its timeout. |
| A limit in the library, for each process | Not built. It would help only the load driver, and hide storms from it. |
| Read each `ClientHello`, then start the newest first, one batch in each round of the scheduler, with two tokens for each completion | Chosen. |

The library now times out only on silence, and doubles its timeout. Ticket keys are random and stored; deriving them from
the relay key would make every past key recoverable. A process keeps 8 tickets for a relay, so the driver's devices rarely resume
in a storm, and the gain of resumption is not measured.

## Measurements

`reconnect_storm_at_relay.toml` with the driver of 9da5c7d, which abandons each attempt after 600 ms. The figure is the p99 time from the kill,
which lasts 3 s, until a device resumes. These are single runs of unoptimized builds on a shared machine, whose load average
varied from 30 to 190 on 32 cores, so small differences mean nothing.

| Relay | Resumption |
|---|---|
| 9da5c7d | never |
| Batches of 4 to 32, at most 128 tokens | 19.9 s |
| Batches of 32, 2,048 tokens | 33.5 s, which fails; the load was highest in this run |
| Batches of 4 to 32, 2,048 tokens, up to 1,024 accepts a round (chosen) | 12.2 s |

Larger batches were a wrong guess. Tokio's budget allowed 64 accepts in a round, so a longer round probably let connections
age in the kernel's queue. With the current driver and before the last change, the figure was 16.8 s, and 7.9 s for `reconnect_storm.toml`.
One optimized run after it gave 20.7 s, so the gain of that change is not established.

## What does not pass

- `reconnect_storm.toml` with the driver of 9da5c7d, tried once with the first variant. That workload is built so that the driver's own process
  needs more than one timeout for its handshakes.
- `mass_reconnect.toml`, which needs 15,000 logins in 8 s on a core that also carries 4,000 messages a second. An optimized relay
  took 16 s, and the p99 delays were 10.6 s and 3.2 s against a limit of 0.2 s. No message was lost. It refused many submits as `overloaded`
  meanwhile. A completion is counted at the end of TLS, so logins and subscriptions can probably still outrun the partition; admission
  that also follows the partition's queue is not tried yet.

## Waiting instead of returning

`restart_with_connections.toml` gives devices a timeout of 5 s and a backoff of up to 8 s. In one run, 5,994 of 22,094 handshakes were abandoned in the queue. Each such device then
slept for its backoff, so even a relay that had finished would have waited for it. Three changes follow from that:

- A device that has been logged in waits 20 s for each step of a further login, whatever its timeout. Not at a replicated home, where a node that hangs would delay the failover.
- The backoff counts from the start of an attempt.
- Handshakes with a waiting request start first. The relay must know that from the `ClientHello`. A new ALPN name would mark Vireo's connections for any observer, so the sign is
  `http/1.1`, which every HTTP client offers, and an idle device offers nothing. One that gets a request while it is queued connects again.

Delaying the idle devices at the client was not built: a device cannot know that messages wait for it, nor whether the relay has a queue.

The gain is not measured. The one run, before these changes, gave the relay half a core, and 99% resumed after 49 s.

## The cost of a login

In a profile of 16,000 reconnections, elliptic curves took 26% (X25519 14, the certificate's signature 6, the login's 6), the kernel 21%, cold reads of the account 9% and HTTP 7%. Logins that arrive together now share one
batch verification, which should save about 4%; that gain was not measured by itself. Not built: a path around hyper, which would duplicate the limits and errors of the API, and a reused X25519 key, which ring does not allow.

| `restart_with_connections.toml`, one run each on a quiet machine | Until 99% had resumed | Verdict |
|---|---|---|
| `2f54037d` | 20.3 s | Fails |
| Ticks in step with the groups | 21.4 s | Fails |
| Also batch verification, on another core and host | 8.7 s | Passes |
| The same with 1,000 messages/s each way | 8.2 s; 2,170 logins a second on average, and 2,400 to 2,700 in the last three full seconds | Passes |

The changes cannot explain that difference. In the second run, and probably the first, the relay's core also served the machine's disk interrupts, which took 19% of it, and the third host compiled a fifth faster.
Near saturation that matters twice: the slower relay refused 27,000 submits, and the faster one 2. The last two runs were shortened to 50 s, after the criterion's interval.

## With fewer packets (`0678cc88`)

Release builds on a 32-core machine, with two or three other runs on other cores and the same disk. No relay had the core of the disk's interrupts. The rate is that of `vireo_api_handshakes_total`, from the first to the last of 16,000.

| Messages/s each way | Logins a second | Until 99% had resumed | Verdict |
|---|---|---|---|
| 2,000 | 2,251; 2,132 | 9.6; 10.7 s | Both whole runs pass, with a p99 of 15 and 17 ms |
| 1,000, shortened to 45 s | 2,748; 2,183 | 8.1; 9.2 s | The criterion holds, but the driver lagged by 16 and 22 ms, where 10 are valid |

So the target of 2,500 beside 2,000 messages/s was met in one run of two. The slower one had two further interruptions of 3 s, whose cause was not examined. The gain of [fewer packets](device-packets.md) in CPU time is below that spread.

What stands in the way, from a profile of the previous build over the 12 s after the restart, with messages: X25519 and the certificate's signature 22%, the kernel 33%, allocation and copying 14%, the rest of TLS 5%,
the store 5%, the login's signature 3% and HTTP 2%. The allocation is probably the first use of the restarted process's memory. No part that Vireo can remove is as large as the spread.
The driver's devices share eight tickets, so nearly all of these handshakes are full ones; devices with their own process resume, which would save the signature, about 5%.
Tickets for each session were not built, because they would change only the benchmark.
