# Capacity and latency of release 1b487a5

Each run had a 32-core AMD EPYC virtual machine without AVX-512 IFMA for the relays, their mirrors, the directory and the driver. All shared one
ext4 disk (0.2 ms per synchronous write, about 2 GB/s). The hosts are shared, so the tables give CPU steal. Settings are the defaults unless stated.
A cell lists each run in order. No run violated an invariant. An *exchange* is one message in plus one out.

These figures are from builds of release `1b487a5`. [Steady state](../docs/performance/steady-state.md) and [storage](../docs/performance/storage.md#a-busy-relay) have later builds on other workloads.

## Capacity of 4 cores

With an 8-core relay, its peers and the driver nearly saturate the machine, so capacity is measured on 4 cores. The rate rises by 2,000 messages/s each way
every 3 s. The result is the last step before the first one whose median second has a p99 above 100 ms, from `seconds` in the report.
Such short steps on a small store overstate the rate that a relay sustains.

```sh
cargo build --release
steps=$(for index in $(seq 0 13); do printf ', [%d, %d]' $((4 + 3 * index)) $((14000 + 2000 * index)); done)
sed -e "s/\[\[0, 22500]]/[[0, 12000]$steps]/; s/\[8, 1]/[4, 1]/; s/\[0, 20]/[0, 2]/; s/count = 200000/count = 100000/" \
    -e 's/^warmup_s.*/warmup_s = 4/; s/^duration_s.*/duration_s = 46/' testing/workloads/large_relay_short.toml > ramp.toml
target/release/vireo-bench run ramp.toml --report report.json
```

| Alternating runs | Messages/s each way | The relay's CPU-µs per exchange at that rate | Last step | Steal, % |
|---|---|---|---|---|
| Defaults (`8109592`) | 28,000, 28,000, 26,000 | 139, 139, 136 | 40,000 | 0.3, 0.4, 0.4 |
| `--disable-mirrors` | 32,000, 32,000, 32,000 | 119, 121, 123 | 44,000 | 0.2, 0.8, 0.6 |

## Latency of 8 cores

```sh
target/release/vireo-bench run testing/workloads/large_relay_short.toml --rate-multiplier 2
```

| Messages/s each way (`e466e2e`) | Verdict | p50 ms | p99 ms | The relay's cores | Its CPU-µs per exchange | Steal, % |
|---|---|---|---|---|---|---|
| 22,500 (multiplier 1) | pass | 11 | 27 | 4.7 | 211 | 0.3 |
| 45,000 | fail, fail, fail | 33, 39, 50 | 129, 166, 527 | 7.2, 7.1, 6.9 | 160, 158, 153 | 0.6, 0.7, 3.2 |

The workload's limit is a p99 of 100 ms. At 45,000, the relay peaks at 1.5 GiB. A later build [misses it by far](../docs/performance/storage.md#a-busy-relay) in a longer run.

## 400 relays

`federation.toml` at 10,000 messages/s, shortened from 80 to 45 s, of which 20 are warmup.

```sh
sed 's/^duration_s.*/duration_s = 45/' testing/workloads/federation.toml > federation.toml
target/release/vireo-bench run federation.toml
```

| Build | Verdict | p50 ms | p99 ms | CPU-µs per message, all nodes | Steal, % |
|---|---|---|---|---|---|
| Defaults (`e466e2e`) | fail, pass, pass | 7.6, 7.4, 7.7 | **254**, 27, 25 | 1,257, 1,235, 1,280 | 0.2, 0.1, 0.9 |
| `--disable-mirrors` | pass | 5.5 | 17 | 961 | 1.6 |

The cause of the failed run is unknown. With defaults, the largest relay peaks at 593 to 643 MiB and the median node at 46. The shared disk
[limits the rate of small commits](../docs/performance/storage.md#the-disks-limit-for-small-commits), so more load lengthens each commit.
