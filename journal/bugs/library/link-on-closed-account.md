# A refused approval on a closed account added the device

**Found by** the clients tester (a model): `device approve` failed with `account_closed`, and the list had a second active device.

**Cause.** A closed account may change its list, and may not send the keys that follow.

**Fix.** The approval first asks the home whether the account is closed. A closure between those two requests still leaves the device listed.

**Test.** `client::closure::refused_approval_adds_no_device`; `library-closed-account-hangs-link`.
