# Damage in the core

## Problem

A handler that read damaged data had no effect, which is safe, but many accounts share some reads. One unreadable row
ended a slot's timer queue, its queue scan and the account list that a drain follows. An unreadable counters row refused
every submit of its slot and, while a claim was pending, every lease renewal. A timer whose handler failed was deleted for
good, although `EIO` or `EMFILE` looks the same as damage and may be transient.

## Options

Only the chosen options were built; the others were rejected on these arguments.

| Problem | Rejected | Chosen |
|---|---|---|
| A scan fails at a block whose keys are unknown | Extending `State` with block boundaries ties the core to one engine. | Bisection on each key byte for the last start key that fails: at most about 1,000 reads, and only after a failure. With two damaged ranges in one scan it can also skip the rows between them. |
| A timer's handler fails | Writing it again with a later time needs the account's header, which may be the damaged row. | The row stays. Reads start above it until a retry after 5 s. |
| The counters row is unreadable | A recount misses the entries in the same block, so a drain would report `complete` too early. Skipped updates, or deltas in memory, drift after a transient error. | A second row takes the deltas. Statistics say that a slot is missing. |
| A damaged timeline entry blocks a move | A placeholder entry needs a new protocol version, and after a transient error it loses a message. | An acknowledged entry is trimmed early. Otherwise the account stays, and the drain names it and the position. |

The first and the last choice were later [replaced](#second-design).

## Findings

- A claim that arrived while the account's entry was unreadable was dropped, and the lease was still renewed. After a
  transient error the relay would have served the claimed account. The claim is now kept in memory.
  Keeping it in the partition was not enough: a new term starts new partitions under the same lease, and the former home
  then accepted a login after the recovery had committed. Each term now starts with the lease's last claims.
- The first version of the early trim did not unblock the move: the store's scan read the body of a deleted row before it
  applied the deletion. That was fixed in the store.
- The same trim skipped absent entries too, so an imported header that claimed 2^35 of them kept a partition busy.
- Read errors in the simulator failed 195 of 3,000 seeds, all in the order check, which expects full pages. A page
  deliberately ends before an unreadable entry. Discarding such pages left their entry unchecked, so the
  check now expects exactly the first entry if the disk failed a read for that request.

## Fuzzing

- The ciphertext fuzzer broke a session after 2,246 inputs. The defect was in the build: under `cfg(fuzzing)`,
  `vodozemac` accepts every MAC. With MACs checked, it found in 221 inputs that a first message with a wrong session tag
  consumed its prekey, which made the rest of that session unreadable. Only the signing device can cause that. The tag is now checked.
- An import validates each row but not their agreement, so a source can send timeline rows above the header's last
  position, which later appends overwrite. Checking that needs a scan of the whole account while it is fenced, and a former
  home can alter that account's data anyway. The fuzzer therefore checked only that the relay and its other accounts were unaffected.
  Both arguments were wrong; see [import-checks.md](import-checks.md).

## Second design

Bisection assumed one damaged range. It skipped the rows between two, and all later rows in a block's range, which on a small
relay could be every new timer. These options were compared on arguments too.

| Problem | Rejected | Chosen |
|---|---|---|
| Which rows a scan may return | Merging the readable blocks revives the rows that the damaged block replaced or deleted. `lsm-tree` does not export its block index, which has the exact range. | `scan_readable` takes the keys of the readable blocks and reads each again by key. A point read already visits the newest run first and uses the filters. |
| A scan that must not omit a row | Omitting an outbox row would reorder or lose a message. | If as many rows are readable as the account counts, none is in the block. |
| Timelines have no filters, so one new block hid all older entries in its range | Filters cost space and time on every relay. | `get_immutable` skips the block: a retained entry has only one value. |
| An unacknowledged entry blocks a move | A gap makes the healthy destination report damage, and devices still stop there. Automatic replacement destroys a message after `EMFILE`, or on a leader whose followers have it. | The operator replaces it with `Reset`, which every version 1 client shows as a possible loss. |

## What a damaged block hides

The unit of damage is one message body or one 4 to 8 KiB block. A damaged block also hides the older rows that it may have
replaced or deleted, except timeline entries. Timers, queues and lists continue with every other row, including those written
later. A scan that must be complete, as for an outbox or a move, fails in the block's key range unless the account's counters
show that no row is missing. They can show that for a timeline, and for up to 1,024 rows (4 MiB) of queued messages, incoming
flows or blocked senders.
