# A new account inherited the state of a failed import

**Found by** the clients tester (a model).

**Symptom.** `account import` or `account recover --key-file` fails, and the user runs `account create` in the same profile. The new account skipped its first messages,
never read an archive, or was closed at once.

**Cause.** An import stores the exported account's cursor, route and settings before the profile is complete. A creation replaced only the keys.

**Fix.** Replacing the keys deletes the rest. A call that still waits for the earlier account, such as `device link`, then fails with `account_exists`; it used to overwrite the new account's keys.

**Cost.** None.

**Tests.** `client::interruptions::new_account_inherits_nothing_from_a_failed_import_in_its_profile` and `late_approval_of_a_link_does_not_replace_the_account_that_its_profile_has_got`.
