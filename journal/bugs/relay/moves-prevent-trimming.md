# H32: an account that moved often was never trimmed

**Found by** the tester of the relay's leads (a model).

**Symptom.** With a retention of 6 s and a move every 5 s, an acknowledged entry was still readable after 45 s.

**Cause.** The position to delete was only in the timer's row, which does not move. The new home's timer deleted nothing and waited for a
whole retention again.

**Fix.** The position and its due time are also stored as the cursor of a key that no device can have. A field in the header would be
cleaner, but released relays could then not import the account. They carry this row along, and it stays true however old it is.

**Cost.** One more row for each account, written once in a retention period.

**Key records** were not collected either while an account moved at least every 60 s, because each move restarted the grace period for retries.
A second such row now carries the time served, and the start of the period. A continued period drops only the keys that were due at its start, so each key still gets 60 s of service.
The source writes the row when an export starts: one that the fence's handler wrote would miss the last chunk.
`frequent_moves_neither_restart_nor_shorten_the_grace_period` tests it, and `relay-moves-prevent-key-collection` passes.

**Still open.** The flow records
of a silent peer also stay, up to the limit of a million: deleting one without the confirmation is the mutant `retire-on-timer`.

**Test.** `accounts::moves_neither_restart_nor_shorten_the_retention` in the simulator.
