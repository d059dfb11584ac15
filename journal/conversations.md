# Order, statuses and copies of sent messages

Each fault below was first reproduced on real processes, by a test in `testing/system/client/`.

## Answers before questions

A conversation sorts by message key. A key's time is an upper bound of the sender's home's clock, so an answer sorted first
whenever it followed within the clock skew plus the login's round trip.

| Option | Verdict |
|---|---|
| Sort by timeline position, and put a sent message after the last entry read | Needs no clock. But a send-only device puts everything at the start, a resend lands after its answer, and copies need a new field. |
| Sort by the own home's `appended_at`, with a lower bound of the sending time | Wrong across a move and for resends, and copies need a new field. |
| A Lamport time in the header | Exact, but changes headers, copies, resends and paging. |
| Keys as a hybrid logical clock | Chosen. No format changes, and all devices of both accounts agree. |

Only the last was built. A home accepts a received key only within 5 minutes of its clock, so it also accepts the next higher one.
The cost: a device's keys increase across recipients, so an answer to a contact with a fast home also advances the times shown to others, until
the clock catches up. A contact with an earlier library can still answer with a lower key.

## Deleting up to an entry

A sent message carried the last cursor that its device had read, so it counted as older than every unread entry. Its key cannot decide
either: as an upper bound, it would keep a question whose answer is deleted. A message now also stores a lower bound of the home's clock.

## Outcomes after the delivery window

Keeping statuses longer costs relay storage for every message. The timeline already has an entry for each failure, so the absence of
that entry and of any gap proves delivery. This does not hold for a message whose save was never confirmed, which stays unknown.

## Copies that nobody reads

A send-only program with an idle linked device filled its timeline with copies, which then blocked both directions.

| Option | Verdict |
|---|---|
| The sender acknowledges its own copies | Acknowledgements are cumulative, so the home could drop real messages that nobody has read. |
| The sender limits its unread copies | It knows neither the quota nor the others' positions, so it needs new notices, which add relay load. |
| The home recognizes copies and discards them above half of the quota | Chosen. It also protects earlier libraries, and the same test suppresses wake-ups. |

The home reads 33 unencrypted bytes of the payload. A flag in the envelope would be cleaner, but would change a signed and stored record.
