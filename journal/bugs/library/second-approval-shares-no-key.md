# A second approval with `--share-account-key` succeeded and shared no key

**Found by** the clients tester (a model).

**Symptom.** The user forgot the option and repeated `device approve` with it. The command printed `linked`, and the device had no account key.

**Cause.** A device opens only its first approval.

**Fix.** The approving profile records whether that one had the key. A later call fails if its option differs, or if it is set and another profile has listed the device.
It still sends the approval first, so that a link whose first approver is lost completes.

Applying the key from a later approval was not built. The device would have it only after reading its timeline, and cannot decrypt a second approver's, because the code's prekey is used once.

**Cost.** A second approver that shares the key gets the error also if the first has sent nothing. The error says that the device is linked.

**Test.** `client::approvals::repeated_approval_fails_if_it_cannot_apply_share_account_key`.
