# A restored profile repeated a lifted block and an old push subscription

**Found by** the clients tester (a model).

**Symptom.** A device blocks a contact, is backed up, lifts the block, recovers the account, and is restored. Its first login blocks the contact again.

**Cause.** A profile from an earlier incarnation took that for proof that its device had not logged in since the recovery.

**Fix.** A recovery discards the prekeys, and a profile stores the new route before it publishes any. If the login shows this device's prekeys and the profile lacks that route, the profile has been restored, and keeps the home's subscription.
For blocks that rule [lost a block](newer-profile-loses-block.md), so an only device now sends its observations to itself.

**Cost.** A device that is killed between publishing its prekeys and repeating its subscription, and is then restored, does not repeat it. Nor does a newer profile that replaces the backup that recovered.

**Test.** `client::block_history::restored_profile_repeats_no_setting_if_its_device_has_used_the_new_home`.
