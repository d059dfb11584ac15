# A newer profile lost its block after an older backup had recovered the account

**Found by** a tester of the fixes (a model). It was a regression of 3e7272a.

**Symptom.** A backup from before a block recovers the account, and the newer profile then replaces it. The blocked contact's message is delivered.

**Cause.** The profile took its device's prekeys at the new home as proof that its blocks had been repeated.

**Fix.** A profile always repeats its blocks unless it finds a later lifting. An only device therefore sends its observations to itself, with each sender replaced by a hash under the device's seed.

**Cost.** An only device that has lifted a block sends one notice after a recovery, and any recovered one sends a notice for each change.

**Tests.** `library-newer-profile-loses-block`; `restored_profile_repeats_no_setting_if_its_device_has_used_the_new_home` covers the opposite order.
