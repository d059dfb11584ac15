# An approval of a code from before a recovery misreported the account key

**Found by** a tester of the fixes (a model). It was a regression of 09782be.

**Symptom.** `device link` was suspended and approved without the account key, and the account was recovered. An approval with `--share-account-key` then failed, although the device got the key from it.

**Cause.** The two approvals differed, and the approver cannot know whether the device has opened the first before the recovery discarded it.

**Fix.** A repeated approval has the account key exactly if the first had it, so the answer is true whichever the device opens. Only a code that is newer than the approver's first login after
the recovery starts afresh, because it proves that the device has opened none.

An answer of "may lack the key" would have been true too, but would leave the user to find out.

**Cost.** To share the key in this case, the user runs `device link` again.

**Test.** `client::approvals::approval_after_a_recovery_reports_whether_the_device_has_the_account_key`. `library-approval-of-suspended-link-misreports-key` had required
the key and success. It now requires success exactly if the device has the key, which still fails on 016f423.
