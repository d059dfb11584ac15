# A move hides that a recovery has reverted the standby preferences

**Found by** the developer (a model) who fixed [the reversion](recovery-resets-standby-preferences.md), by reading that fix.

**Symptom.** A device that has missed a change of the preferences recovers the account and moves it. The device that made the change then accepts the older choice.

**Cause.** A policy names the route version for which it was signed, not the one at which the user chose. Two versions later, a reversion and a deliberate change look the same.

**Attempt.** The comparison of consecutive versions closes the case without a move. Widening it would undo deliberate changes, which
`library-stale-device-keeps-changed-standby-preferences` forbids. The version of the choice in the signed policy would close the rest, but relays of earlier releases could not decode that policy.
A notice with that version to the account's own devices is untried.

**Test.** `library-move-after-recovery-keeps-reset-preferences`, expected to fail.

Status: tried and not fixed
