# The large relay's bottleneck

Problem: the 8-core relay failed at 33,750 messages/s each way while it used only 6.4 cores. The profile was flat.
All figures are from `large_relay_short.toml` at 45,000 messages/s each way, on a 32-core virtual machine that ran
nothing else. Its host took 1 to 15% of the CPU time, so only alternating runs compare well.

Wrong guesses: one saturated partition, a saturated one-core peer, and the disk's bandwidth.

## Time off the CPU

`perf record -e cs -g --switch-events` attributes each wait to a stack. The workers did not wait for locks or the
disk: they were *preempted*, for 11.6 of 32 thread-seconds. The relay was pinned to 8 cores and the driver was not.
The kernel wakes a driver shard on the core of the relay thread that wrote to its socket, so the driver ran on the
relay's cores while eight others were half idle. Every earlier figure of this relay was in effect for six cores.

| Change | Preempted, of 32 s | Relay's cores | p99 |
|---|---|---|---|
| None | 11.6 s | 5.9 | 12.2 s |
| Pin the relay to the highest cores, because this kernel packs tasks onto the lowest | 11.1 s | 5.5 | 17.4 s |
| Confine the driver and the directory to the other cores | 3.5 s | 7.2 | 298 ms |

These three runs include the profiler's cost. The last change corrects the measurement, and is no gain of the relay.

## Changes to the relay

| Change | p99 ms | Messages per CPU-second of all relays |
|---|---|---|
| None | 108, 103 | 5,445, 5,422 |
| Point reads for bursts, with the first two changes of the [storage](storage-speed.md) (alternating with the first row) | 86, 94 | 5,638, 5,699 |
| Direct I/O for the log, and huge pages (one later run) | 56 | 5,600 |

A flow with two unsent messages read them with a scan, which opens every table of the LSM tree. Those scans were 4.8%
of the relay's CPU time, and waited up to 40 ms for the engine's lock. The scheduler now keeps up to 16 keys of a
burst, and all scans together are 0.5%. Keeping the envelopes would also save their decoding, but would hold
ciphertext in memory while a peer has no credit.

## What remains

At 56,250 messages/s each way: device sockets 22%, signature checks and digests 23%, storage about 25%, and nothing
else above 2%.

- Decompressing the two curve points of each signature is 8%. A cache of public keys would save at most half of that,
  but the library's batch interface takes compressed keys, and an own batch equation is not worth 4%.
- Each message causes about three socket writes to different devices, which no batching can merge.
