# `fetch_archive` lost messages after another device had closed the account

**Found by** the clients tester (a model): the call returned 2, and no message ever appeared.

**Cause.** An archived entry waits for a placeholder notice to give it a new position. The device did not know of the closure, the home refused the
notice, and nothing handled that.

**Fix.** A deferred entry keeps its cursor in the archive, and is stored there if its placeholder is refused for good. Asking the home before the
download was rejected, because the closure can follow that answer.

**Remains.** An entry that an earlier release has deferred has no such cursor.

**Test.** `client::closure::archive_is_shown_on_a_device_that_does_not_know_of_the_closure`; `library-closed-account-loses-archive`.
