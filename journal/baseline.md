# The baseline

The tag `baseline` is commit `4edbc7b`: the first version that ran both reference workloads with no
invariant violated. To compare, build it and pass its binary to `vireo-bench run --vireo-binary`.

Its first figures, one run each at multiplier 0.5 on several 8-core virtual machines, without a capacity search:

| Workload | Messages/s | Per CPU-second | p50 / p99 ms | Largest relay's memory |
|---|---|---|---|---|
| `large_relay.toml` | 22,480 (both directions) | 2,178 | 13 / 38 | 1,372 MiB |
| `federation.toml` | 5,046 | 591 | 7 / 41 | 323 MiB |

It already has batched signature checks, Merkle signatures, the write-back log and blob files, because
those shape the formats. That leaves later versions less to gain against it.
