# Imports from a faulty home

## Problem

An import validated each row, but not their agreement. The fuzzer found that a later insert could overwrite an imported row, and
its check was relaxed on the guess that only that account was affected. Reading the code disproved the guess: an imported
`outbox_count` of up to 2^40 was added to the relay's totals, and each imported flow could add an invented relay to the scheduler.

## Agreement of the rows

Only the chosen options were built.

| Option | Verdict |
|---|---|
| Tolerate contradictions in each handler | Three such branches existed, and each new handler would need one. |
| Scan the account after the last chunk | The fence would last in proportion to the account's size. |
| Check each row on arrival | Correct sources fail: the header and the flows are sent first, and sent again when they change. |
| A map of the flows that disagree | Its size is the source's choice. |
| **A summary of constant size** | Row counts, the sum and maximum of the positions, the number of flows with a row out of range, and a keyed sum in which each flow's `pending_count` cancels its rows. |

The costs are a point read for each row that is sent again, a hash for each flow and outbox row, and up to four one-row scans
for each changed flow once the outbox has rows. They were not measured. The first of those scans began at the flow's start,
so the fenced chunk read the tombstone of every message resolved during the copy. While all rows are in range, it now begins at
the stored `resolved_through`.

A check that is too strict would keep a correct account from moving. With a panic on every refusal, 30,000 simulator seeds
(354 million events) passed. Two mutants had to change, because they corrupted an import in ways that are now refused: they
blank flow records and idle flows instead.

## Peers

| Option | Verdict |
|---|---|
| A fixed-size peer table with eviction | Invented peers would displace real ones, and each would still be dialed. |
| A limit for each import | Many accounts multiply it. |
| Refuse an unknown relay | A correct flow can name one that has just joined or has left. |
| **Store one placeholder for all unknown relays** | A lookup replaces it. The peers are then relays that the directory admitted. |

The simulated host now panics when asked for the link of a relay that does not exist. After 22,715 inputs, the fuzzer found a
second caller that passed the placeholder, for a flow with an invented route version. Such a flow stays queued.
