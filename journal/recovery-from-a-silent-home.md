# A recovery from a silent home moves the account

## Problem

A user whose home had vanished ran `account recover`. The claim committed when the takeover started, or when the home
came back, and the new timeline was empty. The sender saw `delivered`. A user who did nothing kept everything.

## Options

| Option | Result |
|---|---|
| Refuse the command while a mirror exists | The user needs a second command, and a hostile home blocks recovery by having a mirror. |
| The exporter sends the archive to the new home | Restores no outbox, statuses or deduplication state. A running device passes the old cursors before the archive arrives, and ratchets keep only 40 skipped keys. Needs a new peer message. |
| Append the archive to the new timeline | Lets a former home repeat entries, and repeats those that were read but not acknowledged. |
| Send the claim and a move at once, and let the source export before it acknowledges | The source cannot know whether a pull will come, so the result would depend on a timeout. |
| **The destination holds the claim back while it tries a move** | Chosen. |

A move is the path that the other accounts of a takeover use, so the result is the same by construction. No rule of the register
changes: the claim replaces the move exactly as a later request would. Against a silent home the claim could not
have committed before the end of the lease anyway, so waiting that long is free.

The claim is stored at the destination, not on the device, because a recovery must complete after its command has timed out.

## Costs

- A hostile home that is silent during the request, and then renews without releasing the account, delays the recovery by two leases, not one.
- A takeover that is more than an hour after the end of the lease, or that waits for an operator beyond that, is not awaited. Waiting without a limit would
  make `lease_duration` meaningless.
- A recovery from a home that answers is still a claim: the user has chosen to leave a working home. Its archive stays readable.

## A case found while writing the test

A user who runs the command *after* the takeover finds a healthy new home, and the claim discarded the mail that had just been saved.
A hop that the device has not seen therefore makes the recovery a move too.

## The delays as built

With `MoveOrRecover`, B also stores a recovery for v+1 and a delay. The recovery replaces the move, before step 4 only, once A is
decommissioned, A's rows are damaged, or the delay has passed and the copy is idle. A copy that progresses gets one more hour.
It is idle after 60 s and the link's transit time without a chunk; before the first chunk, after 30 s, or 5 s if A is unreachable. Only time in which B has served and heard from the directory counts.
B then asks the directory for the claim delay again, and waits that much longer, once, unless A commits.
The delay does not end while the move waits for B's disk or peer port. B compares `estimated_bytes` only after the copy has met a full disk.
