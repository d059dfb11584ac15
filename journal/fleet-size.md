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

## With those changes (`4e3a3481`)

`scale/fleet_capacity_6.toml`, `fleet_capacity_24.toml` and `fleet_faults.toml`. The last lost, repeated and reordered none of its 21.8 million messages, and left none unsaved.

| Multiple of 3,125 messages/s for each machine | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 |
|---|---|---|---|---|---|---|
| p90 on 6 machines, ms | 204 | 257 | 358 | 409 | 595 | 3,127 |
| p90 on 24 machines, ms | 221 | 540 | 3,099 | 42,336 | Collapsed | |

With a p90 of 1 s as the limit, capacity grows from 56,250 to 112,500 messages/s: 2.0 times, where 3.5 is required. The 24 machines saved at most 164,000 a second, and 1.08 million of that run's messages
were unsaved 60 s after its load. The 6 machines had 289,000 handshakes, about what their sessions need.

### Where the time goes

| `fleet_faults.toml` | Measured | Required | Limit |
|---|---|---|---|
| Before any change, seconds 10 to 30: p50; p99 of the worst second | 120 ms; 505 ms | p99 100 ms | 8 ms: two commits of a 2 ms round trip and a 0.4 ms sync, and three hops of 1 ms |
| The quietest seconds, 215 to 222 | 57 ms; 170 to 420 ms | | |
| Twofold burst of 30 s | 150,000/s saved after its first 5 s; p50 0.3 s, p90 1.4 s | Carried | |
| Addition (36 s, 8 nodes) and removal (44 s, 9 nodes): longest delay | 84 s | 5 s | 2 s: one cell's logins through one tunnel |
| A machine is cut off: elections | 2.1 to 2.6 s, won by three machines | | |
| Its deliveries, which are 8% of all | p90 of all 2.3 s; p99 of all 15 s, and 8 s half a minute later | 99% in 5 s | 3.7 s: an election and those logins |
| p99 among three other cells, before and after | 115 ms, 131 ms | Unchanged | |
| CPU for each exchange | 991 µs; 637 µs in the capacity run | | 450 µs, estimated |

| Core time of the fleet's machines | Overall | Median | p90 | Last |
|---|---|---|---|---|
| Nodes | 42% | 43% | 46% | 49% |
| The tunnel and other processes | 15% | 17% | 18% | 21% |
| Interrupts | 4% | 4% | 4% | 5% |
| Stolen | 5% | 3% | 10% | 24% |
| Waiting for a disk | 2% | 2% | 2% | 3% |
| Idle | 32% | 30% | 37% | 91% |

| A message in one cell, ms | p50 | p90 | p99 |
|---|---|---|---|
| Submit: queue; handler | 0.04; 0.1 | 0.4; 1.4 | 18; 26 |
| Submit: commit | 31 | 150 | 491 |
| Delivery: queue; handler | 1.3; 0.2 | 15; 4.3 | 89; 44 |
| Delivery: commit | 39 | 205 | 510 |

The setup took 57, 519 and 30 s for the schedule, the registration and the connections; the last shard needed 75, 524 and 40 s. The directory's leader had 42% steal and no AVX-512; another run registered in 135 s.

### Why the last were last

1. **The machines wait for their tunnels.** A third of the cores is idle while a commit takes 31 ms. At the nominal load a machine sends 90,000 TCP segments a second, the tunnel's own included (measured in the previous run), against 70,000 in the fleet of 6,
   and congestion began at 100,000 to 130,000. The likely cause of the difference is that a leader's messages spread over 71 links instead of 17, and so share fewer packets *(not confirmed)*. That would also explain the growth.
2. **One cell's logins can tip a machine into a lasting congestion.** The machine that got a fourth leader retransmitted up to 15,000 segments a second for 100 s, and all its cells were slow. It made only 24,000 handshakes for that cell, so the cause is no
   longer repeated logins. In the previous run, such machines had sent over a million SYN cookies each, which suggests the path probes of stalled devices *(not confirmed)*. Three machines were affected, and the p99 was seconds for most of the run from the first transfer on.

What stands in the way, in this order: logins after a failover are paced by the leader's CPU and not by its link; a cell sends its peers and its followers a packet for every few messages; and on these hosts steal alone exceeds 100 ms.
A network with an ordinary packet rate would remove much of that, and has not been tried. Nor has a store of 23 GB been moved, or a fleet been run beside 400 peers.

## Fewer packets

**Question.** A machine's tunnel carries about 70,000 packets/s in both directions together. How many of them does the nominal load take, for which connections, and do the changes below leave enough for a failover?
One cell with its 71 peers and 14,000 devices could not be measured on the shared machine: its setup alone took 440 s. So six machines come first, and 24 only for what depends on the number of links.

| Change | Why | Its own gain |
|---|---|---|
| With 12 active links, `Delivered` and `Credit` wait for the next delivery, and a busy link is pinged once a second | At 15 messages/s each way, every frame had a packet | **Not measured.** With 17 links, a machine now sends 0.8 data packets on links for each exchange. Estimated for 71: 1.1 instead of 2.2 |
| A busy Raft leader omits the requests that only announce a commit | openraft sends one after each group | **Not measured.** A machine still sends 2,400 Raft data packets a second |
| A node that stops being a follower closes its watches at 300 a second, and the controller waits for that before it deletes the node | Each removed node sent 7,000 devices to the other followers within a second | In run B, the addition's nine moves of nodes delayed nothing by over 1.5 s outside its three transfers |
| A login's acknowledgements share packets | A machine accepts 400 connections a second | 40,500 packets/s in run A and 34,500 in run B, on other hosts |
| Not built: `TCP_QUICKACK` off before each read of a link | | On loopback, 0.54 instead of 0.68 bare acknowledgements for each data packet at 15 a second, and no gain at 60 |

Both runs had 6 machines, 18 cells, 250,000 connected devices and 18,750 messages/s, which is the required load for each machine. They had only 625,000 accounts, a sixth of that load, to shorten the setup.
Their release builds lacked link-time optimization. Run A has the first three changes, and run B (`d7d55430`) all four. Neither violated an invariant, in 7.7 and 4.1 million messages.
Run A's verdict is `invalid`, because its driver lagged by 12 ms; its shards were also near their limit of open files.

| | Run A | Run B | Required | Limit |
|---|---|---|---|---|
| Steal on the fleet's machines: median; worst | 10%; 41% | 5%; 7% | | |
| Steady p50; p99, seconds 10 to 20 | 75 to 222 ms; 671 ms | 30 ms; 119 ms | p99 100 ms | 8 ms |
| The same in the quietest 8 s | | 22 ms; 69 to 122 ms | | |
| Twofold burst | p90 0.54 s (14 s) | p90 0.28 s, p99 0.74 s (30 s) | Carried | |
| Addition, with three transfers: longest delay | 6.3 s | 5.4 s | 5 s | 2.3 s: 14,000 logins of 19 packets, at 115,000 spare packets/s |
| Removal, with two or three transfers | 17.3 s | 12.8 s | 5 s | 7.6 s on a slow machine, with 35,000 spare |
| A machine is cut off: p99 of all in the worst second; longest delay | 14.6 s; 19.9 s | 13.1 s; 17.8 s | 99% of its own in 5 s | Those, plus an election of 2 s |
| p99 among three other cells, before and after | | 266 ms, 824 ms | Unchanged | |

Run A went on to higher rates while its returned machine led no cell. On the other five, p90 was 0.63 s at 2.5 times the load, 1.3 s at three times and 4.2 s at four times, of which they saved 99%.
Unlike on 24 machines before, the delay returned to normal within 20 s of each change of leader. But the 24 had more links and other hosts, so this does not show that their lasting congestion is gone.

| One machine in run B, packets/s | In | Out | At twice the load, in and out |
|---|---|---|---|
| Devices and the directory | 12,300 | 10,100 | 38,300 |
| Peer links | 3,300 | 3,300 | 11,000 |
| Raft | 2,700 | 2,700 | 5,300 |
| Share of the tunnel's thread that is busy | 56 to 67% | | 66 to 79% |

The nodes used 46% of the cores, the tunnel and other processes 10%, interrupts 4%, steal 5% and the disk 2%; 35% was idle. Over the whole run, in one cell, a commit took 7 ms at p50 and 54 to 62 ms at p99, and its queues and handlers 0.3 ms at p50.

**The run on 24 machines failed in its setup.** Each of its 72 shards needed 28,000 connections, and the machines allow a process 20,000 open files. The driver waited without an error, and no budget remained for another attempt.
So the growth, and the gain of the deferred verdicts with 71 links, are unmeasured.

### What stands in the way

| Figure | Cause | Measurement | The next design |
|---|---|---|---|
| Addition and removal | All 14,000 devices of a cell log in at once, for about 19 packets each | An empty machine admitted 3,700 a second, and the longest delays were 3.9 to 5.4 s. A loaded, slow one admitted 1,900 at 60,000 to 108,000 packets/s. It retransmitted almost nothing, so its admission of handshakes may be the limit as well *(not confirmed)* | The former leader forwards its sessions over one connection, and closes them over a minute. Not built |
| A dead machine | The same, for three cells. Elections ignore the load | One machine won two elections, and carried 125,000 to 156,000 packets/s for 4 s with 3,200 retransmissions a second | A designated successor for each cell, on which all its devices keep their watch, and which turns that into their session: 3 packets, and no handshake. Not built |
| Other machines' users | On six machines, most cells have a node on a machine that takes logins, and all send to the failed cells | 824 ms here; 131 ms on 24 machines | |
| p99 | Two commits, each with a p99 of over 50 ms at a p50 of 7 ms | It follows the steal: 119 ms at 5%, and 671 ms at 10 to 41% | Hosts without steal were not available |
| Growth | The slowest of 24 machines sets the capacity, and each has more links | 2.0 times, before these changes. One machine's tunnel carried 156,000 packets/s, and another's about half | Leaders placed by measured capacity; one link for each pair of machines. Not built |
