# A restored profile repeated a lifted block and an old push subscription

**Found by** the clients tester (a model).

**Symptom.** A device blocks a contact, is backed up, lifts the block, recovers the account, and is restored. Its first login blocks the contact again.

**Cause.** A profile from an earlier incarnation took that for proof that its device had not logged in since the recovery.

**Fix.** A recovery discards the prekeys, and a profile stores the new route before it publishes any. If the login shows this device's prekeys and the profile lacks that route, the profile has been restored, and repeats nothing.
The acknowledged position would miss a device that has not read its timeline, and an only device sends no observations.

**Cost.** A device that is killed between publishing its prekeys and repeating its settings, and is then restored, does not repeat them.

**Test.** `client::block_history::restored_profile_repeats_no_setting_if_its_device_has_used_the_new_home`.
