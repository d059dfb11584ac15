# A recovery could undo a revocation, or a closure

**Found by** a reader of the project's records (a model).

**Cause.** If the old home was lost, a recovery signed the list that its profile had. A revocation by another device was then only in that device's profile and in those of some senders.
A device that `recover --key-file` had replaced could return in the same way. And `close_account` succeeded although the directory had not recorded the closure.

**Fix.** The directory stores each account's newest list that has removed a device, and a recovery merges it. The request returns the previous list, so whichever of a revocation
and a concurrent recovery comes second learns of the other, and repeats the revocation. `revoke_device` and `close_account` succeed only once the directory has their change.

Retrying without a limit was rejected: a device that reaches only its home would never return from either call.

**Cost.** Up to 4 KiB at the directory for such an account, written at most once a second, and one request a day from each of its devices. Without the directory, both calls fail after 20 s, although
the home has made the change.

**A regression.** The limit was first 30 s, like the commands' timeout, so they blamed the home. A tester of the fix (a model) found that: `library-revocation-timeout-blames-home`.

**Remains.** A revocation by a client of 1b487a5 or through the API is recorded only once an upgraded device has seen it. A restored directory lacks a list for up to a day of a device's use, and a closure until the next login.

**Test.** `client::recovered_devices::revocation_outlasts_its_home_and_the_revoking_device` and `device_that_a_key_has_replaced_cannot_recover_from_a_lost_home`; `library-recovery-undoes-revocation` and
`library-recovery-reopens-closed-account`. The two earlier tests of a missed revocation now keep it from the directory, and assert the same.
