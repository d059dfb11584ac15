# A device that was added and revoked could leave no entry

**Found by** a reader of the project's records (a model). It needs a program that sends no notices, or a recovery that loses both while a third device is offline.

**Cause.** A device compared only the active devices of the home's list with its history.

**Fix.** It also reports each revoked device that its history lacks, as added and removed in one entry. It remembers the removals that it has seen, so that the reports of several devices give one entry.

**Cost.** A device of 1b487a5 shows each such report.

**A regression.** The first version also compared at each of a device's own changes, before it had read its timeline. A second revocation then reported the first device as added, which
1b487a5 showed. A tester of the fix (a model) found that: `clients-old-device-sees-revoked-device-added`.

**Remains.** A program with the account key can delete the device from the list instead of revoking it. Only the home could report that, and it keeps no earlier lists.

**Test.** `client::device_changes::device_that_is_added_and_revoked_without_notices_is_reported_once`.
