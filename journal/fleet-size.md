# A fleet on separate machines

**Question.** What does an exchange cost in a cell, how long do a dead machine and the addition or removal of one delay messages, and does capacity grow from 6 to 24 machines?
One machine cannot answer that: 37 relay processes starved it at a twelfth of the load of 12 cells, and a fleet's machines fail silently and have packet limits of their own.

Each figure is from one run. The machines have 8 cores, and their hosts withheld 1 to 57% of that time (*steal*). Their network is a user-space tunnel with one thread, which carries about
100,000 packets/s. A cell has 208,000 accounts, 14,000 connected devices and, at the nominal load, 1,040 messages/s each way, all within the fleet. Its accounts have no aged keys, so its store is 0.4 GB, not 23.

## Step 0: `replication/cells.toml`

12 cells on 4 machines with a tenth of those devices, and 25% steal. No invariant was violated.

| | Estimate | Measured |
|---|---|---|
| CPU for each exchange, on three nodes | 450 µs | 879 µs |
| Exchanges for each commit | 5 to 12 | 6.7 |
| A machine falls silent | 3 to 4 s | p99 2.2 s in the worst second; single deliveries took 10 s |
| Steady p50 / p99 | | 40 / 130 to 460 ms |

## With its devices, the fleet collapsed at half of its load

On 6 machines, p50 was 4.6 s after 5 s at *half* the nominal load, and p99 was over 100 s. The same run later saved 3.8 times the nominal rate while it cleared its backlog, so the messages were not the load.

- **Pings.** A device pinged a replicated relay after a fifth of its idle time, from 1 s. But a device has a message about every 10 s, so it never became idle: about two thirds of the devices' data segments were pings.
- **Speculative logins.** A pong that was 150 ms late made the device complete a TLS handshake with both followers, which held it for 3 s, and repeat that. A late pong is what load causes.
  The run had 1.48 million handshakes; its sessions needed 0.15 million. The journal had suspected this on one machine, and blamed the lack of cores.

| Option | |
|---|---|
| Ping every 3 s | As many packets as now. |
| Ping rarely | A device that only receives would miss a silent failure for 48 s. |
| A standby session at each follower | Saves the handshake after an election, for three times the connections. |
| **A follower names the leader** on one idle WebSocket | Twice the connections, no fast pings, and no login without an election. |

The first version kept the speculative logins until the watch was open, and opened a new watch for each connection. It held the nominal load (p99 375 to 660 ms) for 17 s. Then a machine with 50% steal lost three
elections, 42,000 devices were without a watch at once, and the collapse followed, with 1.38 million handshakes. The controller added 15 attempts to spread the leaders. With an election timeout of 1 s there was no needless
election, but moving four leaders at once still delayed messages by 63 s. So:

| Change | Why |
|---|---|
| The watch outlives the connection, and a reconnection dials only the node that it names | One handshake for each device and failover, and one more if the watched node has won. |
| A late answer opens the watch early, instead of starting logins | That handshake is needed anyway. |
| The last leader gets a head start of 1 s, not 100 ms | A busy leader tripled the handshakes of new sessions. |
| A follower's `Vireo-Leader` is followed if the descriptor lacks that node | A new node often leads before devices know of it. On one machine, the longest delay of an addition and a removal fell from 5.7 s to 0.25 s; that includes the watch. |
| Transfers are 12 s apart for 14,000 devices, and spreading waits after a congestion | A failover of one cell is about 200,000 packets, or 2 s of a machine's tunnel. |
| `fleet init` sets an election timeout of 1 s | It adds 1.2 s to a real failover. |

These were measured only together.

## 24 machines: a dead machine overloaded its two partners

15 million accounts and 1 million devices at 75,000 messages/s, with 11% steal on average and 57% on one machine. p50 was 50 to 60 ms, and the p99 of a second 0.3 to 10 s. During an addition and a removal the longest
delay was 15 s, and it had been 14 s before them. Then a machine was cut off, and its nine cells did not recover for 150 s, although the others carried a twofold burst meanwhile. 328,000 messages were unsaved at the end of the drain; none was lost.

The placement had formed eight closed groups of three machines, because it counted only nodes. So all nine cells of the dead machine depended on the same two, of which one had 40% steal. The other won all three elections, and
got 42,000 logins. Placement now also minimizes the cells that two machines share, from 9 to at most 2; ties are broken by a hash, because in a fixed order the last machines shared 4. The expected number of cells that two failures stop is the same, but it is now about one each time,
instead of nine in one case of twelve. The addition had also moved eight leaders, because ties went to the first voter. They now go to a follower.
