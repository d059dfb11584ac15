# H32: an account that moved often was never trimmed

**Found by** the tester of the relay's leads (a model).

**Symptom.** With a retention of 6 s and a move every 5 s, an acknowledged entry was still readable after 45 s.

**Cause.** The position to delete was only in the timer's row, which does not move. The new home's timer deleted nothing and waited for a
whole retention again.

**Fix.** The position and its due time are also stored as the cursor of a key that no device can have. A field in the header would be
cleaner, but released relays could then not import the account. They carry this row along, and it stays true however old it is.

**Cost.** One more row for each account, written once in a retention period.

**Still open.** Key records are not collected while an account moves at least every 60 s. The protocol promises that a home serves an
account for 60 s before it drops one, so a fix must either weaken that or move the accumulated time with the account. The flow records
of a silent peer also stay, up to the limit of a million: deleting one without the confirmation is the mutant `retire-on-timer`.

**Test.** `accounts::moves_neither_restart_nor_shorten_the_retention` in the simulator.
