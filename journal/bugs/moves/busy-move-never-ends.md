# H30: a busy account's move over a long round trip did not end

**Found by** a user's report, with the workload `distant_moves`.

**Symptom.** An account that received 6 MB/s was copied at 5 MB/s over a round trip of 100 ms.

**Cause.** One chunk of 512 KiB was in flight, and the scan of the timeline followed its growing end.

| Option | Why not |
|---|---|
| Defer the account's deliveries while the copy lags | Delays them by more than the promised 60 s |
| The destination sends several pulls | Needs both relays upgraded |
| A window for every move | Multiplies a drain's memory, and its queue on a slow link |

**Fix.** Once a copy has outlasted the account's initial size, the source sends up to 15 chunks ahead of their requests, and takes those requests as acknowledgements.
A destination of any release accepts the chunk that it would ask for next. After a loss it repeats its request, and gets the kept chunks one by one.

**What remains.** The first pass over the account, and the chunks after the fence, still take a round trip each. So the workload's limit of 15 s for 200 MiB is not met.

**Test.** `moves::move_of_an_account_that_grows_by_over_a_chunk_in_each_round_trip_ends` in the simulator, which fails with a window of 0. In one later run of the workload,
with a development build, without mirrors and on a busy machine, all four moves ended and no invariant was violated. The longest took 45 s, and the bystanders' p99 was 416 ms
against a limit of 100. No document promises either figure; the longest delay of a delivery, which P5 bounds, was 1.5 s.
