# Background work after a long partition

Problem: in `overload/expiry_scan_overload.toml`, a relay stayed at 100% CPU after a partition had healed, and
65,351 of the next 69,906 messages expired. `testing/simulator/src/background_work.rs` reproduces each cause by counting work.

| Cause | Change | Before | After |
|---|---|---|---|
| Each deadline rescanned all unresolved flows of its account | A timer for each flow | 435 reads per expired message | 55 |
| An old key armed the collection timer at its own deadline, and a collection scans all flows | At least one interval until a collection | 1,639 reads per message, with the first change applied | 53 |
| A poll fired 16 timers from each of 96 queues | One budget, and queues take turns | 55,472 reads in one poll | 2,463 |
| Each collection repeated every `Retire` (20,000 records, peer gone for 8 days) | Credit and backoff for each peer | 200,000 requests, 160,000 lookups | 11,264 and 8,192 |
| Each of 40 unreachable peers had its own lookup rate | One rate for all | 1,648 lookups/s | 848 |

The second cause was not found by reading. A test with keys close to their deadline showed it. Every `Cancel` of a
stored flow has such a key, so a healed partition started a collection for each.

## Options for expiry

Only the last was built.

- An index row for each unresolved flow, by deadline. It adds two writes to nearly every message, although almost none expires, and needs a migration.
- The key records, which are in deadline order already. They do not name their flow, and 64 more bytes would more than double the most numerous row.
- Flow timers that the account's timer creates on demand. A message costs what it did, and a stored account timer needs no migration.

## Options for `Retire`

- Backoff in each flow record needs a new row format, and a write for each retry.
- Pausing all collection while one peer lacks credit lets a slow peer stop it for every account.
- Built: an account's collection waits for a peer that answers, and skips the records of one that does not.

## Left as they are

An undecided move retries each second for as long as its source is gone. A collection still reads the records of a silent
peer, 8 times in a window. Each tick checks the timeouts of all loaded flows, of which there are about 32,000 at most.

## Collection after an outage

`small/faults.toml`, whose window is 15 s, failed on oversubscribed cores with `key_too_old` for a delivered message. The home had
saved it, gone down before its answer, returned after the window, and collected the key before the device had reconnected. Promise 2
allows that, but the device loses an outcome that the relay still knew. Collection now waits min(window, 60 s) after a start or a move.

| Runs that share 2 cores | Failures before | After |
|---|---|---|
| 2 | 13 of 20 | 0 of 18 |
| 3 | 25 of 27 | 2 of 18 |

In both remaining failures a partition followed the restart and outlasted the wait, which counts uptime and not the time in which the
relay could answer. An account that moves more often than the wait is not collected until it stops.

The wait now starts when the relay last lacked a lease or a trusted clock. With the default lease of a day, every outage that is longer
than the window ends in that state, whatever its cause.
Three runs that share 2 cores then failed 0 of 18 times, with their data on tmpfs.

## The budgets as built

After each batch of inputs, timers may read and write 512 rows plus as many as the batch has, up to 4,096, and the backlog may serve 256 flows.
Timer queues take turns. Timers that are not urgent fire once a second in each slot, and the slots at different times.

| Work | Cost |
|---|---|
| Expiry | A submit arms one timer for its account. That scans the account's unresolved flows at most twice in a delivery window, and gives each its own timer, which reads only what is due. A key with less than half a window left gets a flow timer at once. |
| Collection | Scans an account's flows and key records once 32 rows of a table are due, or all of them, and at most 8 times in a window. `Retire` has [credit and backoff](../docs/protocol.md#retiring-a-flow-record). |
| Trimming | Scans the account's message index and reads no message, unless under a 32nd of the timeline is due. A full timeline reads what it evicts. |
| Deletion | Each row once |
| Queues of peers that are unreachable, or have had no credit for a second | Their recipients are looked up in case they have moved: 128 each second for each peer, and about 1,000 for all peers of a partition |
| Refused flows | Retried by a scan of the peer's queue, with up to 10 s between scans, within the backlog's link credit |
| An undecided registration, move or recovery | One retry each second. For a move whose source has been silent for a minute, one every 30 s unless a device waits |
