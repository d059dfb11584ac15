# An approval after a recovery described a discarded one

**Found by** a tester of the fixes (a model). It was a regression of 09782be.

**Symptom.** `device link` ended before it opened its approval, and the account was recovered. The same profile linked again and was approved with `--share-account-key`. It got the key, but `device approve` said that it had not.

**Cause.** The approving profile kept its record of the first approval, which the recovery had discarded.

**Fix.** The record has the incarnation and the expiry of the code. An approval of a newer code in a later incarnation replaces it.

That inference was still [wrong for a code from before the recovery](../library/approval-of-suspended-link-misreports-key.md).

**Test.** `library-approval-after-recovery-misreports-key`.
