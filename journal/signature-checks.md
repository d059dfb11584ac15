# Signature checks

A profile of the large relay showed `curve25519-dalek`'s AVX2 functions on a processor with AVX-512 IFMA. The library
compiles its IFMA backend only if the target enables that feature, or with `--cfg curve25519_dalek_backend="avx512"`.

`cargo run --release -p vireo-protocol --example verification_cost`, three alternating runs on a busy 32-core AMD EPYC.
The figures are the minimum microseconds per envelope, because preemption made the medians of large batches useless.

| Batch size | AVX2 | IFMA |
|---|---|---|
| 1 | 40.3, 38.9, 40.4 | 25.6, 26.3, 24.8 |
| 4 | 26.4, 34.0, 26.2 | 18.3, 18.8, 20.0 |
| 16 | 21.4, 26.6, 20.8 | 15.4, 15.9, 18.2 |
| 256 | 19.9, 24.1, 17.5 | 14.2, 24.6, 29.2 |

`.cargo/config.toml` sets the `--cfg`, which keeps the selection at run time. `-C target-cpu=native` was rejected without a
measurement: such a binary does not run on older processors. A `RUSTFLAGS` variable replaces the setting, and
`cargo install --git` ignores it; both give the AVX2 backend.

The wrong guess was that this would show end to end. Signature checks were 13.5% of a later profile, and
[messages per CPU-second](release-comparisons.md#against-baseline) at a fixed rate did not improve.

## One signature for a burst

The same program, on a busier machine: minimum microseconds per envelope in a batch of 64.

| Envelopes under one Merkle root | Three runs |
|---|---|
| 1 | 20.3, 22.4, 19.5 |
| 4 | 5.8, 5.7, 6.0 |
| 64 | 2.2, 2.2, 2.4 |

## No check at the sender's home

A login proves the device's key, so on a WebSocket whose TLS the relay terminates, the envelope's signature tells the sender's home nothing.
Bearer tokens and proxies keep the check. So does the recipient's home, without which a former home could repeat timeline entries.

In one profile of `comparison/steady.toml`, signatures and their digests took 14.2% of relay 0. In two without the check they took 9.1 and 11.5%, of a total that other
changes had also lowered. The machine was too loaded to compare CPU time.

A faulty device is the cost. Expiring one envelope for each `Refused` would have been the smallest change. But a backlog of invalid envelopes would then make the
recipient verify every batch one by one, at up to three times the cost for all flows. So the first one makes the sender's home verify that account's envelopes for an hour,
16 at a time. Checking each session's first envelope would keep the immediate error for most faulty devices, but in `steady_relay.toml` that is up to 8% of all submits.
