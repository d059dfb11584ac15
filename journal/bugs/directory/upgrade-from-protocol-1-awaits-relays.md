# After an upgrade from 9da5c7d, the directory waits for a majority of upgraded relays (open)

**Found by** the operator tester (a model).

**Symptom.** After the directory's upgrade, the first upgraded relay of three stays unready until `repair --confirm-current`, which the upgrade steps prescribe.

**Cause.** Relays of protocol 1 cannot connect, so they present nothing to the check of the history.

**Rejected by reasoning.** Skipping the check for such disks would also accept an old copy of them, restored after the upgrade while the upgraded relays are down. Telling those cases apart needs a listener for protocol 1.

**Test.** `operator-upgrade-from-protocol-1-awaits-relays`, expected to fail. `upgrade-filled-federation` follows the steps.

Status: not reached
