# A directory restore forgets the closure of an account (open)

**Found by** a tester (a model) of a [related fix](directory-restore-undoes-revocation.md), by reading.

**Symptom.** An account is closed after the directory's backup. After the repair and the loss of its home, a recovery from an earlier export reopens it.

**Cause.** The home stores no signed closure, so it cannot report one. Only a device with the account key repeats it, at its next login.

**Not built.** Storing the signed closure at the home, which changes a request and the store's format.

**Test.** `closure_outlasts_a_restore_of_the_directory_and_its_home`, expected to fail.

Status: not reached
