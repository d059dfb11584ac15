# A congested link

## Problem

At full size, a burst of 15 s took 11 relays down for minutes. `network-limit-collapse` shows the same with 12,000 devices on a link that is 60% used.
Four loops sustained it: the one TCP flow of the commits starved; a stalled relay refused with short delays and closed its sessions; the
mirror's speed test sent the whole backlog again; and timeouts closed live connections, so that reconnects were 54 to 84% of the packets.

## The signal

| Source | Finding |
|---|---|
| The host's counters, as in the prototype | They include other processes, and the devices. |
| The sockets of devices | Not built. Mobile networks lose packets all the time, a vanished phone causes retransmissions for minutes, and there are up to 300,000 to read. |
| **`TCP_INFO` of the node-to-node sockets** | Chosen. They are few, and lose nothing when healthy. |

A first version counted all retransmissions. On a machine that was short of CPU, 11,322 of 11,325 were tail loss probes that the receiver reported as duplicates,
so those are subtracted. Addresses that acknowledge nothing are left out unless all are silent; otherwise a site's outage would look like congestion.

The signal can lag by a sample: in `packet_limit.toml` the relay left its mirror 0.26 s before it was set.
A relay that talks to one other address only has no signal for partial loss. A copy is paced instead of paused, because a copy that causes the loss itself would otherwise run for 2 s in each 32.

Commits get the first band of the local queue. In the reproduction the queue is in a router, so that gains nothing there; they get ahead because all other traffic yields.
DSCP marks were not built: some paths drop marked packets.

## When a device dials again

p90 of the delivery delay 30 to 40 s after the trigger; the limit is 5 s. One run each, on a machine with a load average of 60 to 120 on 32 cores.
A: 15 Mbit/s and an outage of 10 s. B: 7,200 packets/s and three times the load for 15 s. C: 5,800 packets/s, no mirror, a timeout of 5 s and an outage of 30 s.

| Variant | A | B | C |
|---|---|---|---|
| ae6e30d | 11.2 s | 19 and 50 s (earlier runs) | 41 s (an earlier run) |
| The relay's changes, pings after 38 to 48 s, and a stalled connection that stays; a second is dialed within 3 s with a request waiting, otherwise within 60 s | 0.24 s | 0.01 s | 17.5 s, at 200 handshakes/s |
| Also: dial only if a bare TCP handshake takes under twice the upgrade's round trip plus 30 ms | 0.02 s | 0.02 s | 17.3 s, at 110 handshakes/s |
| Also: the reference is the shortest round trip that the library has timed, plus 20 ms; every device probes within 3 s, and an idle one within 240 s after a failure | 1.4 s | | 1.8 s at 2 to 58 handshakes/s; a second run 13.3 s, at 58 to 103 |
| **Also: the reference is the kernel's shortest round trip** | 0.05 s | | 0.5 s, at 0 to 32 handshakes/s |
| Also no early dial while the relay answers pings, and a longer timeout for reconnections | 0.04 s | 0.21 s | 1.4 s |

At a load average above 300 the delay was 3 s before the trigger, and B and C failed with 17 and 36 s; so CI runs these scripts last. A device that is short of CPU takes its own
delay for a queue on the path, and dials later.

The library's own references were timed while all devices connected, so they probably included the queues of the relay and of the driver's process.

The plan was a window from the relay, sized for 50 reconnects a second. It was not built. The relay does not know its link's spare capacity, and each device of a
large relay that loses its NAT mapping would be unreachable for up to four minutes. The probe lets that device return within 3.5 s of its timeout, and needs no change of the protocol.

## Pings and long outages

An idle device pinged a replicated relay each second. A fixed 5 s still keeps a modem awake, and a fixed 10 s delays a conversation by 10 s when a machine dies. The interval is now a
fifth of the time since the last message. The price: a device that has been idle for a minute notices a silently dead leader after up to 12 s, and after four minutes after up to 48 s. A killed
process, a lost term and any request are noticed as before.

The retry delay grows by an eighth for each failure after the 48th, so a restart is not slower, and the delay stays below a quarter of the outage.

## When a device dials again

| Case | Behavior |
|---|---|
| A stalled connection | Stays open until another has logged in. The device asks the directory within a second, and follows a new home or address at once. It dials its home again within 3.5 s, but only if a TCP handshake shows no queue on the path. Further attempts follow within 6 to 30 s if a request waits, and otherwise within 240 s, as does the first if the home answers pings. |
| Reconnection | Each step of a further login at a single-node home may take 20 s, because all its devices may be waiting. One with a request goes first. |

## The rules as built

A relay counts its machine's link as congested for 30 s after its connections to other nodes have lost 2% of their packets within 2 s, or
after none has been acknowledged. It ignores the tenth of the addresses with the most loss, so one address alone cannot cause this state.

| Traffic | While the link is congested |
|---|---|
| Refusals for lack of capacity | Ask for a retry after 1 to 30 s, at random |
| Sessions | Stay open although commits stall. The relay pings or closes a silent one only after 10 minutes. |
| Copies to a mirror | Start again at 32 kB/s after each loss, and double every 2.5 s, unless new messages wait for them |
| Speed tests, read-backs and optional switches of mirrors | Wait |
