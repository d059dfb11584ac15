# A minimum interval between batches

Problem: `large_relay_short.toml` fails at 33,750 messages/s each way with idle cores, and the CPU cost of
a message halves between low and high load. The guess was that small batches waste the machine.

Tried in `65a7223`: a partition with over 4,000 inputs a second waits 1 to 2 ms after a batch of under 64.
One run each, on 32 otherwise idle cores:

| Build | Multiplier | p50 / p99 ms | Relay cores | Messages per CPU-second |
|---|---|---|---|---|
| Without | 1 | 5.9 / 29 | 13.8 | 3,176 |
| With | 1 | 9.1 / 49 | 12.9 | 3,391 |
| With | 1.5 | 97 / 1,190 | 15.0 | 4,405 |

It saves 7% of CPU, adds half to the latency, and fails at 1.5 as before (65 / 1,094 ms). Removed. Batch
size is therefore not the limit. The next things to measure are each partition's utilization and the time
that partitions wait for the store's congestion limit.

## The 400-relay stall

`federation.toml` had a p99 of 42 s at 15,000 messages/s with idle cores. A storage lock was suspected. The
cause was the testbed: one core takes every disk interrupt (57% softirq time under such load), and about a
dozen one-core relays were pinned to it. With that core excluded, 19,900 messages/s have a p99 of 470 ms and
a maximum of 1.9 s.
