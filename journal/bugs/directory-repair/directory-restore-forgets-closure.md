# A directory restore forgot the closure of an account

**Found by** a tester (a model) of a [related fix](directory-restore-undoes-revocation.md), by reading.

**Symptom.** An account was closed after the directory's backup. After the repair and the loss of its home, a recovery from an earlier export reopened it.

**Cause.** The home stored no signed closure, so it could not report one.

**Fix.** The library closes an account with `StoreClosure`, whose signature the home keeps in the account's header and reports with the device lists.

**Cost.** One more read for each account in a report.

**Remains.** A home of ae6e30d has no signature, like one that got an [unsigned closure](../library-settings/unsigned-closure-is-reopened.md). The next login with the account key after its upgrade stores it.

**Test.** `closure_outlasts_a_restore_of_the_directory_and_its_home`.
