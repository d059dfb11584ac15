# Collection waits for a batch

## Problem

In `steady_relay.toml` an account sends 22 messages in a delivery window. It was collected eight times in that time, and each collection
paid three range scans, and read all of the account's flows and key records, to delete three keys.

## Options

| Option | Result |
|---|---|
| A longer interval for all accounts | Key records are most of a large relay's disk. A whole window adds 40% to them. |
| An index of flows by due time | Adds a write and a deletion to most messages. |
| Choose the interval from the last collection's yield | A burst after a quiet period stays a whole window too long. |
| **Collect when the 32nd row of a table is due, or its last** | Chosen. It needs no new state, and keeps at most 32 more keys for each account. |

Due times of collection and trimming are also rounded up to 250 ms, because each poll scanned 17 rows of a timer queue to fire about one timer.
The first `Retire` of a flow can now be a window later, so its cached route is trusted for a window more.

## Measurements

The simulator counts 17 reads for each collected key before and 5 afterwards, at 20 messages in a window. At 200 and 2,000 it counts 11 and 10.

Shares of relay 0's CPU in `comparison/steady.toml`, one profile each on a heavily loaded machine. The first also had the sender's signature check and immediate notifications.

| Variant | Collection | Scans of timer queues | All timers |
|---|---|---|---|
| Batches of 1 | 7.6% | 3.9% | 13.6% |
| Batches of 32 | 3.9% | 2.2% | 8.2% |
| With rounding | 4.8% | 1.3% | 8.2% |

The gain of rounding is within the noise of these profiles.
