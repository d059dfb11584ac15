# A relay kept a revoked mirror, and so could not be taken over

## Symptom

An earlier operator tester (a model) found it. `doctor` reported `protected`, but no takeover started after the relay had died.

## Cause

A working mirror stayed whatever its admission, and only an admitted relay can export.

## Fix

A relay replaces a mirror that is revoked or decommissioned. The old one confirms commits until then.

A relay that vanishes before the switch is exported by a [fallback exporter](mirror-that-cannot-export.md). An account without a current policy stays until its user
moves it, which `takeovers` gives as the reason.

## Tests

`takeover::relay_leaves_a_revoked_mirror`. Script: `mirror-revoked`.
