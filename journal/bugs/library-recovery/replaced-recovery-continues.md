# A recovery from a key continued in a profile that had got another account

**Found by** the clients tester (a model), by reading: `open_or_create` overwrites the keys of a pending link or recovery.

**Symptom.** An account is created in a profile while `account recover --key-file` runs in it. The recovery stored its account's device list and settings there,
and then replaced all devices of that account with one whose keys were gone.

**Cause.** A pending link or import checks before each write that the profile still has its keys. A recovery shares its code with `recover_at`, whose writes had no such check.

**Fix.** The check is in the profile's handle, so it covers every write until the profile is complete. The recovery fails with `account_exists`.

The later call still takes the profile: refusing it would make `open_or_create` fail permanently after an abandoned link. A claim that has already been sent commits,
like that of a killed process. The exported key then recovers the account again in another profile.

**Cost.** None.

**Test.** `client::interruptions::recovery_from_a_key_stops_once_its_profile_has_another_account`.
