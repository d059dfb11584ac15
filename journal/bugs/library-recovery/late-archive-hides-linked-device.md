# A late archive hid a linked device from readers

**Found by** the clients tester (a model).

**Symptom.** While the phone is offline, the laptop links a tablet and recovers the account. The former home returns after the phone has passed the recovery.
A stream, or a reader with a stored cursor, never gets an entry for the tablet.

**Cause.** Messages of a late archive get new positions, but device changes stayed at their old cursors. They also counted as reported, so no later notice followed.

**Fix.** Device changes are deferred like messages. An archived link whose device a later entry has reported becomes `Control`.

**Cost.** One notice to the own account for each such change.

**Test.** `link_in_a_late_archive_follows_the_cursor_of_a_reader`. The tester's script can pass without the fix, if a maintenance pass reports the change first.
