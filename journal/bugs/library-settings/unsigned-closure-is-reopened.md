# A recovery reopens an account that was closed before the upgrade

**Found by** the operator tester (a model). Open.

**Symptom.** An account is closed under 3adfe4f or 9da5c7d. After the upgrade its home is lost, and `account recover --key-file` with an earlier export opens it again.
A closure through HTTP has the same effect.

**Cause.** The directory stores a closure that the account key has signed. These closures were authorized by a login, and left only a flag at the home.

**Why it stays.** No signature exists, and only the user's device can make one. The directory could accept the flag from the home, but then any home could close its accounts
permanently, and a recovery exists to escape such a home. Only the holder of the account key can cause the reopening.

Repeating `account close` with this release records the closure, and is now an upgrade step.

**Tests.** `client::account_state::unsigned_closure_outlasts_its_home` is expected to fail; `unsigned_closure_outlasts_its_home_once_it_is_repeated` checks the step.

Status: tried and not fixed
