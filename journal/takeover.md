# Takeover

## Problem

A mirror holds every confirmed commit of a relay, but only the relay could read it. When an operator vanished, the users waited a day
for the lease, recovered with a new incarnation, and lost their unread messages, while their senders' messages stayed `overdue`.

## Voiding an exporter's releases

A release of the exporter must not commit once the relay has returned and accepted more messages, and a destination must learn that
its import is void.

| Option | Cost |
|---|---|
| An epoch in each release, as in the first model | A new signed format, a migration of stored imports, a second rule for discarding one, and a second value that must be read in one snapshot with the route |
| Add the takeover's epoch to the register's fence epoch (chosen) | One more row read for each register operation |

The register shows `max(stored, epoch << 32)`. A new epoch is then an `AbortMove` of every account, which the move protocol already
tolerates at any time. The existing rules refuse the release, discard the import and end the returning relay's fences.

## Finding the departures

| Option | Cost |
|---|---|
| The directory keeps a list for each relay | A row for each moved account, kept for ever for a relay that never returns, and a protocol to page and acknowledge it |
| The relay compares all its accounts with the directory (chosen) | One linearizable read for each page of accounts, after a takeover only |

The exporter uses the same scan after a restart, and to find recoveries.

## The exporter keeps no state

Its disk can be rolled back like any other, so a stored export would need mirrors of its own. Instead each run restores the sealed
log into a temporary store. Nothing that it sends waits for a sync. The price is a new restore after each restart of the exporter.

It runs the relay's own partitions without a lease. A second implementation of the export was rejected, because it would have had to
repeat the decision table for moves that were undecided when the relay vanished.

## What the first model lacked

- The sealed log can end with a commit that was never confirmed, and that the relay lacks when it returns, because the two may read
  different mirrors. An exporter that commits a `Renew` or a `CommitMove` from that tail gives the relay a route that it has no record of.
  The directory therefore turns those operations into reads, and the exporter drops the pending routes.
- A relay that was only cut off still has a lease of up to a day when it starts again. Withholding new leases is not enough, so the
  start also suspends the old one.
- A sealed relay that is converted to a replication group no longer commits through its mirrors. The conversion ends its lease.
- The exporter is usually the mirror too, so with a segment's key it could extend the log that the relay restores from. The relay now
  checks each block's keyed hash, whose key is never deposited.

## What the simulator found

The first 200 seeds passed, and 10,000 did not. A relay vanished with a pending `Renew`, and the exporter moved the account by a hop. The
renewal's route still followed that hop, so the returned relay kept repeating a `Renew` that only a home can commit. It now becomes a move back.

## What real processes found

- A standalone mirror admitted only its configured relays, and so refused their exporter.
- A mirror that died together with the relay still counted as running, became the exporter, and was never replaced.

## Measurements

`testing/workloads/mirrors/takeover.toml`, and the same with a fifth of the accounts. Each is one run of a development build (`opt-level = 1`), on 32 cores
that other work kept at a load average of 120 to 170. The time is the exporter's, from its assignment to the last account, restore included.

| Accounts | Time | Messages checked | Violations |
|---|---|---|---|
| 40,000 | 38 s | 159,965 | 0 |
| 200,000 | 340 s | 820,548 | 0 |

The second misses the target of 300 s. Neither run was profiled. The drain's rate limit alone would allow 100 s.

## Pacing an export

An export of accounts with many message keys took the exporter's whole core. Its rate now falls whenever a step of the drain, which waits for
the same threads as the exporter's users, is late. Four one-core relays on tmpfs, one run each, at a load average of 60 to 115:

| Export duration; p99 of the other relays' saves | 3,200 accounts with 1,000 keys each | 16,000 new accounts |
|---|---|---|
| Not paced | 23 s; 355 ms | 16 s; 30 ms |
| Late from 20 ms, down 12%, up 2% | 54 s; 72 ms | 35 s; 47 ms |
| Late from 50 ms, down 25%, up 3% (chosen) | 40 s; 121 ms | 23 s; 36 ms |

The stricter rule meets 100 ms, but would need 7 minutes for 200,000 accounts. The chosen one spends about 5 s on reaching its rate. The restore
before the export is not paced, and a destination's load is not observed.

## The rules in full

The simulator finds a violation without any condition that is marked ✓.

1. **Deposit.** A relay gives the directory the key of each segment that it appends. A new segment has a new key.
   If a directory node stores the segment, the key is masked with a secret that only the fallback exporters get. Each encrypts that for itself in the signed offer that the directory stores.
2. **Start.** The directory raises the epoch of the mirror register, so that the relay cannot switch mirrors ✓. It grants the relay no lease and refuses its register operations.
3. **Seal** (`sealing`). The exporter seals the last segment ✓, after which the relay confirms nothing. With a quorum of k of n mirrors, it needs n−k+1 that have not
   restarted ✓, or any n−k+2, unless the relay's disk is declared lost. The restored store must contain the relay's last receipt.
4. **Recorded tail.** A mirror whose source has had no connection for 10 s seals the segment ✓ and, unless it has restarted ✓, records its tail at the directory. It may then restart.
5. **Epoch.** Each change of the exporter, the first and the last included, raises the fence epoch of all the relay's accounts, as an `AbortMove` of each would. A
   release is therefore valid in one epoch ✓, and a destination discards an import of an earlier one ✓, from one value of the register ✓.
6. **Export** (`exporting`). The exporter runs the relay's state machines without a lease, so they serve only moves, and [drains](../docs/drain.md) them. It signs the releases, and the register names it
   as the source. It releases only accounts whose register names the relay as home, and commits no route to the relay ✓. A claim commits at once. After a restart it restores the store again.
7. **Return** (`returning`). A start of the relay ends the takeover; a running relay starts again by itself. It serves nothing ✓ until it has compared each of its accounts with the directory, and has removed
   those ✓ that have a later route ✓.

The new home of a recovering account holds its claim back ✓, and [tries a move](../docs/protocol.md#move) first.
