# Where the time goes at full size (ae6e30d)

One run of [full_load_with_burst.toml](../testing/workloads/limits/full_load_with_burst.toml) with default settings: 400 relays on 40 machines of 8 cores in four sites, 9 directory nodes,
30 million accounts, 2 million connected devices and 156,000 messages/s. The second largest relay is killed at 131 s, and the rate doubles from 185 to 200 s.
The eight largest relays have standalone mirrors. **The run fails.** No message was lost, repeated or reordered among the 39.8 million. But 150,638 were still unsaved 120 s after the load,
and the audit could not read 19,959 outcomes, because one machine never came back.

The hosts were oversubscribed, and their network is a user-space tunnel with one thread. So the latencies overstate what dedicated machines would give, and must not be compared with the
185 ms of the earlier run without mirrors. The collapse, the mirror switches and the byte counts are the product's own behaviour.

| Seconds 50 to 125, before the fault | Measured | Limit, and how it is counted |
|---|---|---|
| Submit to push, above the network delay: p50 / p90 / p99 | 107 ms / 679 ms / **178 s** | 12 ms: two commits, each a 4 ms round trip to the mirror and a 0.4 ms sync, and 3 ms more to the devices than the workload subtracts |
| Submit to saved: p50 / p99 | 43 ms / **154 s** | 8 ms |
| One commit's p50, on the median / 90th percentile / worst relay | 20 / 60 / 356 ms | 4.5 ms |
| Its p99 | 126 / 818 / 3,250 ms | |
| Submit's p50 / p99 on the median relay of machines with under 7% of their CPU time stolen; with over 25% | 13 / 63 ms; 52 / 495 ms | |
| Relay CPU for each exchange (one message in plus one out) | 714 µs | 59 µs for a minimal relay with the same job, on another machine |
| The same on relay 0; 1 to 3; 4 to 15; 16 to 49; the other 350 | 227; 281; 405; 635; 1,232 µs | |
| Commit groups for each exchange, in those classes | 0.014; 0.026; 0.07; 0.22; 0.66 | |
| Bytes for each exchange: peer links; commits; checkpoints | 1,330; 2,290; 900 | 790; 1,580; 0. An envelope averages 790. |
| Bytes written to disks | 12,700 | 3,200: two envelopes on two disks |
| Route lookups | 0.26 an exchange, 40,000/s; the directory uses 6.3 cores | 0 with warm caches |

| Time of the 320 relay cores | Share |
|---|---|
| Relays and mirrors computing, system calls included | 35% |
| Sending: the tunnel | 19% |
| Withheld by the hosts | 16% |
| Waiting for a disk; each disk was busy 61% of the time | 5% |
| Idle | 25% |

## Why the last were last

1. **Two machines collapsed, and one stayed down.** Each had 11 or 12 small relays and 67,000 devices, and reached its network's packet limit. One did so at the start, while 40 to 50% of its CPU time was stolen,
   and recovered only after the load. On the other, the burst of 15 s raised TCP retransmissions from 40/s to 18,000/s. Saves fell from 3,300/s to 0, and connections to 1,900.
   Its relays still did not answer the audit, minutes after the load had ended, with half of the CPU idle.
2. **Mirrors switch when they should stay.** 294 of 400 relays switched, 808 times in 6 minutes. Checkpoints and copies sent 67 GB, against 90 GB of commits. The collapsed machine switched
   about 80 times, although the fault was its own link, and sent 3.8 GB of copies over that link.
3. **The largest relay left its standalone mirror for a small peer**, twice, just after the load, and sent 12 GB of copies for a store of 4.9 GB. It answered 43,689 submits with `unavailable`, and deferred 230,000 deliveries.
   The logs give no reason. The mirror's volume had 15 GB free afterwards, so the likely cause is its quota *(not confirmed)*.
4. **The burst was not carried.** Of 312,000 messages/s, 250,000 to 268,000 were saved in three sampled seconds. 20 s later, p90 was still 23 s. Relay 0 refused 417,000 submits as `overloaded`, and 648,000 deliveries to it arrived out of order and were sent again.
5. **Cold route caches.** The first seconds had a p50 of 0.5 to 1.1 s, and it took 55 s to settle. A restart or a failover starts with the same empty cache.

The killed relay (11,000 messages/s each way) appended nothing for 3 s, and had cleared its backlog after 18 s.

## The cost of the run

It held 512 cores for 35 minutes, of which 4 were the load. Generating the schedule took 4 minutes, and registration 15 (33,000/s, at 110 µs of the directory's leader each).
`vireo_delivery_duration_seconds` was useless, because the driver signs its messages early. No metric divides a message's latency into phases.

# After the write-back store, the tags and the congestion rules

**Question.** On one machine, the collapse scripts pass and a relay needs half the CPU. Do 400 relays on separate machines now carry the crash and the
burst, and what is the next limit? One machine cannot answer that, because the load needs over 100 cores and packet limits for each machine.

One run of `06e84f31` on the same 86 machines' layout. The round trips between sites were 20 to 30 ms during the registration, and the workload's from then on.
**The run fails its latency criteria, but nothing collapses.** All 39.8 million messages were saved and delivered once and in order. One of 15,146 moves, to relay 0,
had no answer at the end of the drain; its cause is unknown.

| | `ae6e30d` | `06e84f31` | Required | Limit |
|---|---|---|---|---|
| Steady p50 / p99 above the network delay | 107 ms / 178 s | 48 ms / 202 s | 25 / 100 ms | 12 ms |
| Whole run without relay 0: p50 / p90 / p99 | | 52 ms / 400 ms / 5.1 s | | |
| Saved in each second of the burst, of 312,000 | 250,000 to 268,000 | 259,000 to 299,000; relay 0's share is missing | | |
| Unsaved at the end | 150,638 | 0 | 0 | |
| CPU-µs for each exchange | 714 | 654 | 450 | |
| The same on relay 0; 1 to 3; 4 to 15; 16 to 49; the other 350 | 227; 281; 405; 635; 1,232 | 223; 226; 385; 638; 1,210 | | |
| Commit groups for each exchange, in those classes | 0.014; 0.026; 0.07; 0.22; 0.66 | 0.006; 0.03; 0.08; 0.23; 0.69 | | |
| Disk bytes for each exchange | 12,700 | 8,967; 15,600 on the 350 | 7,000 | 3,200 |
| Peer and checkpoint bytes for each exchange | 1,330; 900 | 965; 277 | | 790; 0 |
| Mirror switches | 808 | 68 | 19 | |
| Registrations/s | 33,000 | 74,000; 99,000 in a sample of 10 s, at 57 µs of the leader each | 100,000 | |
| Cost of the run | 300 core-hours | 167 | | |

| Time of the relay machines | Overall | Median | p90 | Last |
|---|---|---|---|---|
| Relays and mirrors | 33% | 32% | 38% | 42% |
| The tunnel and other processes | 17% | 19% | 21% | 23% |
| Interrupts | 5% | 5% | 5% | 6% |
| Withheld by the hosts | 12% | 7% | 28% | 56% |
| Waiting for a disk | 4% | 4% | 5% | 6% |
| Idle | 30% | 30% | 38% | 46% |

| Seconds until the shards had finished | Median | p90 | Last |
|---|---|---|---|
| Schedule | 62 | 81 | 111 |
| Registration | 377 | 385 | 406 |
| Connection of 2 million devices | 27 | 52 | 55 |
| Audit | 47 | 54 | 55 |

## Why the last were last

1. **Relay 0's machine got half of the CPU time that it asked for.** It had been among the fastest in a test of 1 s, and then 36% of its core time was withheld. The relay carried about 5,800 of
   12,700 messages/s each way throughout, refused 2 million submits as `overloaded`, and cleared its backlog after the load. It kept its mirror. A short test does not predict steal.
2. **Steal explains the rest of the tail.** The median relay's commit had a p50 and p99 of 11 and 117 ms on the 23 machines with under 7% stolen, and 64 and 2,644 ms on the 4 with over 25%.
3. **The CPU gains of a busy relay did not reach the small ones,** which use 69% of the time. Their cost is wake-ups and packets: on a machine with 12 of them, 49% was in the kernel and
   22% in context switches. The relay machines sent and received 38 TCP segments for each exchange, idle devices' pings included.
4. **Of the 68 switches,** 40 left a slow mirror, 12 a failed one, 9 returned to a former mirror and 7 went to a preferred kind. The crash caused some of the last three.
5. **Checkpoints** of relay 0 were as large as its commits, and those of relays 1 to 3 were 44% of theirs. The limit is a fifth.

# After longer commit intervals and mirror images

**Question.** Do fewer commit groups lower the small relays' CPU time and disk writes at full size, what do images add, and does the run pass with its largest
relays on the machines with the least steal?

**No answer.** One run of `a30cdc77` produced no report. It was stopped 4.5 minutes into its audit, after 255 core-hours, so no invariant was checked.

- A test of 15 s with frequent wake-ups found up to 35% steal, and the largest relays got the machines with the least. Relay 0's had 0.1% then, and 62% of its core time at the end, when the relay got
  1.4 cores. So steal follows the load of the whole cluster, and no test before the run predicts it. The next run should leave the relays' machines more slack, or move a relay after a minute of real load.
- Registration took 713 s instead of 406. The leader's machine had 1,380 s of steal beside 2,930 s in user mode.
- Four other machines retransmitted 1.3 to 5.8 million segments each; in the previous run, none had over 0.3 million. The relays logged 145 episodes of congestion, all of which had ended 10 s after the load.
  There were 310 mirror switches during the load, against 68. Whether steal or the images' additional bytes caused that is unknown.
- **A starved relay adds load to itself.** Of relay 0's 2.76 million transmissions, 1.63 million were repetitions after 465,000 flow timeouts. It received 485,000 repeated deliveries beside
  1.02 million new ones. In the previous run, repetitions were 10% of its transmissions. The likely cause is that a flow's timeout runs while its verdict waits in the relay's own queue.
- A drain ends after 120 s, but the audit then waits for a relay that is slow and still answers. It needs a deadline, and the report should be written without it.

# After image mirrors, sleeping loops and flow timeouts by evidence

**Question.** Do the small relays' fewer wake-ups and rarer images bring CPU time and disk writes under their limits, does a starved relay stop repeating, and do the
mirrors stay put? Each needs the 399 links of a real relay, and separate machines' disks and packet limits.

One run of `8cb0f091`, for 163 core-hours. **No invariant is violated:** all 39.8 million messages were saved and delivered, and all 15,146 moves completed. The latency criteria fail.

| | `06e84f31` | `8cb0f091` | Required |
|---|---|---|---|
| Steady p50 / p99 above the network delay | 48 ms / 202 s | 91 ms / 52 s | 25 / 100 ms |
| Whole run without relay 0: p50 / p90 / p99 | 52 ms / 400 ms / 5.1 s | 84 ms / 1.9 s / 19 s | |
| CPU-µs; disk bytes for each exchange | 654; 8,967 | 645; 10,165 | 450; 7,000 |
| Flow timeouts | | 468 | |
| Mirror switches | 68 | 174 | 19 |
| Machines' time: nodes; tunnel; interrupts; stolen; disk; idle | 33; 17; 5; 12; 4; 30% | 32; 17; 5; 11; 3; 32% | |
| Seconds until the median, p90 and last shard had registered; audited | 377, 385, 406; 47, 54, 55 | 414, 421, 427; 62, 67, 69 | |

| For each exchange, on relay | 0 | 1 to 3 | 4 to 15 | 16 to 49 | The other 350 |
|---|---|---|---|---|---|
| CPU-µs | 230 | 246 | 426 | 653 | 1,117 |
| Commit groups | 0.007 | 0.02 | 0.08 | 0.18 | 0.41 |
| Bytes of commits | 2,142 | 2,177 | 2,189 | 2,225 | 2,283 |
| Bytes of images and copies | 3,818 | 2,931 | 2,868 | 1,900 | 399 |
| Bytes written, with the copies held for others | 5,110 | 5,772 | 6,850 | 7,740 | 18,712 |

## Why the last were last

1. **The two largest relays waited for their commits, with idle cores.** Relay 1's machine had 3% stolen, and a commit's p50 was 166 ms. Relay 0 used 2.2 of 8 cores, and saved 8,400 of
   about 14,000 messages/s. Images and copies were more than half of what both sent. The likely cause is a full uplink that delays packets without losing them, which the congestion signal does not see.
2. **Relay 0 left its standalone mirror** at a store of 3.4 GB, for lack of room, and changed its mirrors five times in three minutes.
3. **Repetitions after flow timeouts are gone.** Relay 0 repeated 8% of its transmissions, against 59%.
4. **A small relay needs 41% fewer commit groups and only 8% less CPU time.** In a profile of one, the loop has 58%, the thread of the links and the mirror 28%, and the log 14%. Context switches
   alone take 16%, which these virtual machines make expensive.

# With copies that yield to commits

**Question.** Do the two largest relays carry their load once images slow down for delayed commits, and does relay 0 keep its standalone mirror?

**No to both.** One run of the code of `334572ad`, without profile-guided optimization, for 166 core-hours. No invariant is violated, and the latency criteria fail.

| | `8cb0f091` | `334572ad` |
|---|---|---|
| Steady p50 / p99 above the network delay | 91 ms / 52 s | 44 ms / 181 s |
| Whole run without relay 0: p50 / p90 / p99 | 84 ms / 1.9 s / 19 s | 45 ms / 5.1 s / 99 s |
| CPU-µs; disk bytes; bytes of images and copies for each exchange | 645; 10,165; 1,496 | 639; 9,576; 948 |
| Mirror switches; those of relay 0 | 174; 4 | 143; 10 |
| Machines' time: nodes; tunnel; interrupts; stolen; disk; idle | 32; 17; 5; 11; 3; 32% | 31; 19; 5; 7; 3; 36% |

| Relay | Saved a second | Its cores | Its machine's busy; stolen; idle cores | A submit's commit, p50 |
|---|---|---|---|---|
| 0 | 7,800 of about 14,000 | 2.5 | 4.4; 0.7; 2.9 | 197 ms |
| 1 | 7,600 | 2.1 | 3.5; 2.2; 2.2 | 46 ms |
| 2 | 8,800 | 2.2 | 4.1; 0.2; 3.6 | 12 ms |
| 4 | 5,100 | 1.7 | 4.4; 0.1; 3.3 | 7 ms |

The median halved, but less time was stolen too, so the pacing's own gain is not shown. **That images alone fill relay 0's uplink was a wrong guess:** its images and copies fell from 3,818 to 2,242 bytes
an exchange, and its commits are as slow as before. Its mirror used 0.07 cores, so the time is spent between them. Relay 0's machine spends 1.9 cores outside the relay, and the tunnel has one thread,
so that is the likely limit *(not confirmed)*. Relay 0 then saves less than relay 2, which has a third of its load: under this overload, goodput is below capacity. The reasons for its ten switches were not kept.

The next test needs only relay 0's machine, its mirror and enough peers and drivers: count its packets by kind of connection, and the tunnel thread's time.

# What limits the largest relay

**Question.** Is it the packets or the bytes of its machine's tunnel, the mirror's TCP connection, the disk, or the relay's own commit window? One machine has no tunnel, so this needs
relay 0's machine, its mirror's, and enough machines for 100 peers and the driver.

**It is the packets.** Three runs of `5b4e586d`'s relay code on 70 cores, for 16 core-hours. Relay 0 exchanges 13,000 messages/s with 100 equal peers in four sites, and has 11,000 devices.

| Relay 0's machine | Steady | Twice the load | Raw limit |
|---|---|---|---|
| The tunnel's one thread | 0.87 to 0.94 cores | 0.87 to 0.90, and it drops packets | 1, less steal |
| Packets/s, in plus out | 67,000 to 69,000 | 60,000 to 72,000 | About 72,000, or 12 µs each |
| MB/s out | 50 to 89, at the same packet rate and delay | 51 to 82 | 85 on one connection, at 0.27 cores |
| Round trip above the minimum, on the median socket | 9 ms | 23 to 68 ms | |
| The relay's cores; idle; waiting for the disk | 3.4; 1.8; 0.04 | | 8 |
| A submit's commit, p50 | 20 ms | 76 ms, over the whole run | 4.5 ms |

| Packets/s at 13,000 exchanges/s | Data in | Data out | Bare acknowledgements | For each exchange |
|---|---|---|---|---|
| Devices | 9,000 | 11,500 | 13,700 | 2.6 |
| Peer links | 10,100 | 14,800 | 5,500 | 2.3 |
| Commits and images | 300 | 1,200 | 600 | 0.2 |

So this machine's limit is about 14,000 exchanges/s with 100 links. The full size asks for 15,000 with 400, which share fewer packets. A submit costs a device connection three packets at least.

- **BBR was a wrong guess.** Under overload, the commit connection had 2 MB unsent behind a full window, and BBR sizes that window by the shortest round trip. With Reno on that connection, a commit's
  p50 was 68 ms against 76, and the backlog ended at the same time (one run each). Nothing was changed.
- **Goodput held here:** at twice the load, all relays saved 38,000 to 46,000 of 52,000 messages/s, and the backlog had ended 25 s later. The fall to 7,800 at full size was not reproduced.
- Bytes are nearly free on this link, so slowing the images gained nothing. It probably caused relay 0's ten [switches](mirror-switches.md#surges).

# A fleet, groups and a shutdown

**Question.** Does a federation keep its invariants and its latency when its largest relay is a fleet, 60% of the deliveries are group messages, and a relay with 200,000 accounts shuts down?
One machine cannot hold the 500,000 connections of even a quarter of the full size.

One run of [fleet_groups_shutdown.toml](../testing/workloads/scale/fleet_groups_shutdown.toml) on `5b4e586d`, for 22 core-hours. **It has a quarter of the full size, in one site,** because the budget allowed only one
run at full size, and the driver gives a fleet no round trips. 100 relays ran on 8 machines of 8 cores, and a fleet of 6 cells on 3. They had 7.5 million accounts, 500,000 connected devices and 39,000 messages/s.
The fleet had 75,000 of the devices, and appended 15.2% of the messages. The relay that shuts down has its full size.

**No invariant is violated** among 9.0 million messages, 206,706 moves and 103,581 probes of the former home. The latency criteria fail.

| | Measured | Required | Limit |
|---|---|---|---|
| Messages that the shutdown does not affect, p50 / p99 | **39 / 176 ms** | 25 / 100 | 6 ms: two commits of a 1 ms round trip and a 0.4 ms sync, and three hops |
| p99 of group messages; of those to the fleet's devices | **206; 150 ms** | 100 | |
| p99 of a second before; during; after the drain, sampled every 10 s | 91 to 148; 81 to 244; 65 to 111 ms | | |
| The drain of 206,706 accounts | 126 s, or 1,650/s | | 103 s at the default rate |
| Messages of those accounts, p99 / longest | 511 / 1,809 ms | 2,000 / 60,000 | |
| CPU-µs; disk bytes for each exchange, the drain included | **663; 11,382** | 450; 7,000 | |
| Mirror switches | 2, both off the draining relay | Under 20 | |

| Time of the relay machines | Overall | Median | p90 | Last |
|---|---|---|---|---|
| Nodes | 30% | 28% | 40% | 52% |
| The tunnel and other processes | 15% | 14% | 19% | 21% |
| Interrupts | 4% | 4% | 5% | 5% |
| Stolen | 6% | 4% | 11% | 13% |
| Waiting for a disk | 3% | 3% | 4% | 5% |
| Idle | 43% | 41% | 59% | 67% |

The median, p90 and last shard had registered after 93, 132 and 135 s, connected after 21, 34 and 34 s, and audited after 61, 62 and 62 s.

## Why the last were last

1. **The drain.** The report names the draining relay and five others for the tail; without them p99 is 158 ms instead of 183. The draining relay's machine had 1.0 idle cores, and its tunnel used 0.77.
2. **The median is two commits.** On relay 0 they take 12 and 14 ms at p50, with a round trip of 1 ms. The likely cause of most of that is the [interval between commit groups](commit-scheduling.md), which saves CPU time and packets; so the targets for p50 and for CPU time conflict.
3. **A fleet removes the largest relay's limit.** Its machines had 24,000 to 25,000 packets/s each, and their tunnels used 0.45 to 0.54 cores. The other machines had 37,000 to 47,000.

# With fewer packets, and mirrors that stay through a surge

**Question.** Does relay 0 carry its load now that verdicts and TCP acknowledgements share packets, and do the mirrors stay put? Both depend on 400 links, and on a surge that loads 40 machines unevenly.

**The mirrors stay, and relay 0 still does not carry its load.** One run of `fd285b5a`, for 190 core-hours. None of the 49 machines of the relays and the directory had AVX-512.

**The run has no valid result for the crash.** The script started relay 1 again 0.3 s after `SIGKILL`. That start ended with "data directory is locked by another process", probably because the killed process had not yet exited, and the script did not repeat it, as a service manager would.
The budget allowed no second run. So the checker reports violations: 1,587,163 messages or moves were incomplete, 923,213 messages pending, and 2,218,454 outcomes unreadable. All 15 examples involve relay 1. It reports no loss, repetition or reordering
among the 35.1 million messages that it could check. The latencies after the crash and the burst say nothing, and the costs lack relay 1's traffic for the last 109 s.

| | `334572ad` | `fd285b5a` | Required | Limit |
|---|---|---|---|---|
| Steady p50 / p99 above the network delay | 44 ms / 181 s | 71 ms / 131 s | 25 / 100 ms | 12 ms |
| CPU-µs for each exchange | 639 | 638 | 450 | 59 |
| Disk bytes for each exchange | 9,576 | 9,579 | 7,000 | 3,200 |
| Bytes of images and copies for each exchange | 948 | 1,103, or half of the commits | A fifth of the commits | |
| Mirror switches; those of relay 0 | 143; 10 | **13**; 1, of its image mirror | 19 | |
| Relay 0's suspended submits | 151,859 | 28,914 | | 0 |

The 13 switches left 8 slow mirrors, 3 failed ones (one in the crash), and 2 image mirrors.

| Time of the relay machines | Overall | Median | p90 | Last |
|---|---|---|---|---|
| Relays and mirrors | 32% | 31% | 37% | 38% |
| The tunnel and other processes | 18% | 19% | 20% | 23% |
| Interrupts | 5% | 5% | 5% | 5% |
| Stolen | 6% | 3% | 15% | 35% |
| Waiting for a disk | 4% | 4% | 5% | 6% |
| Idle | 36% | 38% | 45% | 48% |

The median, p90 and last shard had their schedule after 62, 78 and 93 s, had registered after 482, 489 and 492 s, and had connected after 35, 39 and 44 s.

| For each exchange, with the warmup and the drain, on relay | 0 | 1 to 3 | 4 to 15 | 16 to 49 | The other 350 |
|---|---|---|---|---|---|
| CPU-µs | 222 | 265 | 453 | 665 | 1,119 |
| Commit groups | 0.01 | 0.03 | 0.09 | 0.19 | 0.42 |
| Bytes written, with the copies held for others | 5,419 | 4,817 | 5,873 | 7,023 | 16,277 |
| Images and copies for each byte of commits; those to the image mirror | 1.11; 0.19 | 0.84; 0.77 | 0.90; 0.84 | 0.63; 0.63 | 0.01; 0 |

## What stands in the way

| Relay 0's machine | Seconds 41 to 70 | 70 to 98 |
|---|---|---|
| Stolen; idle cores | 1.0; 2.7 | 3.0; 1.9 |
| The tunnel's thread, cores | 0.87 | 0.70 |
| Packets/s, in plus out: all; devices; peer links and the directory | 54,000; 28,000; 23,000 | 44,000; 24,000; 18,000 |
| Saved; appended a second, of about 14,000 | 12,400; 11,900 | 6,600; 7,000 |
| Packets for each exchange | 4.5 | 6.4 |
| Round trip of the commit connection, at the interval's end | 39 ms | 293 ms |

1. **p99: the packet rate of the largest relays' machines.** An exchange now takes 4.5 packets with 400 links, against 5.2 with 100 before; longer commits share packets too, so that is not the changes' own gain. But with 85 other machines, this tunnel carried only 54,000 a second, and the load needs 63,000.
   Relay 1's commits took 166 ms at p50 with 0.3 cores stolen, probably for the same reason; those of relays 2 and 3, with 8,000 and 6,000 messages/s, took 18 and 14 ms. [A fleet](#a-fleet-groups-and-a-shutdown) is the design that removes the limit. Reno and slower images did not.
2. **Goodput falls faster than the link.** A fifth fewer packets carried 44% fewer messages. Refused submits rose from 1,000 to 5,000 a second and cost packets too, and the commit connection lost segments. It is one TCP flow among 11,000, and has no priority inside the tunnel.
3. **p50: two commits.** They take 14 to 27 ms each on relays 2 to 4, whose links are not full. A shorter [interval](commit-scheduling.md) would cost CPU time and packets, which are over their targets too. Why p50 rose from 44 ms is unknown; the machines were other ones.
4. **CPU time and disk bytes: the 350 small relays.** They have 61% of the CPU time, and a commit for every 2.4 exchanges. Relays 0 to 15 are near or below both targets. The changes since `334572ad` show no gain here, on other processors.
5. **Checkpoint bytes: the image mirror.** It gets four fifths of them, and needs every body a second time, which alone is 0.45 of the commits. Without it, [the loss of a mirror's disk](image-mirrors.md#options) pauses saves for a whole copy.
   Relay 0's own mirror had too little room for a long log.

**Unexplained:** the five listed pending messages, from one account on relay 42 to relay 1, were sent at 54 to 73 s and still pending when relay 1 was killed at 131 s. Relay 1 was overloaded, but the listed examples of its own unsaved submits begin at 115 s.
