# The upgrade steps left a federation of 9da5c7d waiting for its relays

**Found by** the operator tester (a model).

**Symptom.** After the directory's upgrade, the first upgraded relay of three stayed unready.

**Cause.** Relays of protocol 1 cannot connect, so the directory always enters `awaiting_relays`. The steps asked for `repair --confirm-current` only if relays are down.

**Fix.** The steps require it in each upgrade from 9da5c7d. Skipping the wait for such disks would also accept an old copy of them, which only the operator can rule out.

**Cost.** One command.

**Test.** `upgrade-filled-federation` follows the steps.
