# A stolen relay key got a successor admitted

## Symptom

The operator tester (a model) found it. In `directory-stolen-key-admits-successor`, `relay reset` with a copy of the key gave a relay that a revocation of that key did not affect.

## Cause

`Decommission` admitted whatever successor it named.

## Fix

It is refused until the federation's operator has admitted the successor. `reset` keeps the new key and names it, so it only has to be repeated.
Since a successor is now always a known relay, only one that has never started inherits the closing state. A closing relay could otherwise close any other.

Cost: a reset needs the federation's operator, unless admission is open.

Not fixed: the key is the relay's identity, so its holder can decommission a stopped relay or download its store, as a restore on a new machine does.
The download is the promised restore from the key and two configuration files, so it cannot be refused. An operator who has lost the disk decommissions with the same
files; `stolen_key_cannot_decommission_a_stopped_relay` is expected to fail. Appends in the seconds after a revocation were not examined.

## Tests

`successor_needs_an_admission_and_cannot_be_used_to_close_another_relay`.

Status: tried and not fixed
