# Suspension, blocks and erasure

## Problem

A trial as an operator of ae6e30d found no way to stop or delete an account. A sender of 20,000 messages had the same row as an idle account. A closed
account kept its 500 unread messages. `peers.blocklist` only delayed spam: all 1,000 messages arrived after their sender had moved.

## Outcomes stay true

The first design had two steps that break P1, and both were already mutants of the model.

| Step | Counterexample | Built instead |
|---|---|---|
| Expire the whole outbox of a suspended or deleted account | A message is appended, its verdict is in transit, and it is reported as expired (`withdraw-transmitted`; seed 6 of the simulator) | Only keys above `transmitted_through` expire |
| Delete an erased account's flow records after one window | A delivered message whose verdict was lost is cancelled and reported as expired (`erase-flow-records`; seed 176) | The account stays hosted, and retires its flow records as any other does |

A block of a relay acts at Deliver rule 6, like a user's block. The link stays up, so the sender's home gets a verdict for each message and keeps no backlog.

## What an erased account is

| Option | Why not |
|---|---|
| A tombstone without a copy | It needs a second implementation of `Cancel`, `Retire` and the verdicts, and could not move in a drain. |
| A closed account with an empty timeline | A client that sees `closed` records that at the directory, so an operator could destroy an identity. |
| An account that only a recovery can continue | Each message in transit to it would become `unknown`. |

It is an ordinary account with one more header field. The user's own move clears the field, so `account recover` completes as a move, with its
deduplication state, and the existing `dropped` entry reports the gap. A drain keeps the field. Version 3 has no such field, and reopens the account.

## Where the decisions live

In the account's row, a suspension would cost nothing, but a block concerns senders that have no row here. So all decisions are one hash set in the
partitions' settings, which a change replaces through the input queue. A message reads no row for them, and an empty set costs one comparison.
`admin reload` replaces the limits the same way.

Senders are counted in memory, in a sliding hour that also serves as the limiter. A stored counter would add a write to each message, and a list of the
busiest would scan 4.5 million rows.

## Retention

A timer for each closed account would have to follow moves, and the accounts that are already closed would need a migration that reads every header before the
relay serves. Inactive accounts would need a timer each. One paced pass over all accounts each day does all three, at 8 accounts for each 25 ms.

## Reports

The design sent the signed envelope as proof. Devices do not keep envelopes, and both homes already have the proof: a flow record and an outgoing flow.

## Costs

One run on an idle machine: a relay of 8 cores with 4.5 million accounts and a standalone mirror, at 15,000 messages/s each way, with rate limits on and 50 suspensions and blocks.

- **The message path: 0.54% of the relay's CPU time,** where 2% is allowed. That is 386 of 71,356 call stacks in 20 s, in a build with frame pointers whose checks and counters were not inlined.
  Their effect on other code's cache misses is not included. A comparison of two builds cannot resolve 2%.
- **Commands: at most 120 ms,** process start included, in three rounds of 22 under that load. `suspend --cancel-queued` and `delete` were the slowest. The deleted accounts had few messages, and the list of all accounts was not timed.
