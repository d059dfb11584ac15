# Approvals from two profiles around a recovery can misreport the account key

**Found by** the developer (a model), as the limit of [another fix](approval-of-suspended-link-misreports-key.md).

**Symptom.** A recovery discards an approval before its device has opened it. Another profile approves that device, and the first repeats its approval with the other `--share-account-key`. It succeeds, although the device has opened the other profile's.

**Cause.** A profile records only its own approvals.

**Fix.** It reads the new timeline for another approval of the device, and then fails as it does for any device that another profile has approved. A repetition without the key records that too.
It first did so only when it sealed its approval, so the mark was missing if it was killed and the next process sealed it. Mark and approval are now stored together.

**Test.** `client::approvals::approval_fails_if_another_profile_has_approved_without_the_key_after_a_recovery`.
