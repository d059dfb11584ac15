# A restored profile neither showed nor reported archived messages that its device had read

**Found by** seeds 2148, 3685, 4393 and 5212 of the device test, in a campaign that a developer (a model) ran.

**Symptom.** A device reads messages, passes a recovery, and is restored to before them. Its history has `Control` entries at their cursors.

**Cause.** A restored profile did not open the entries up to the position in its `UnreadArchives` notice, so that none would get a new position.

**Fix.** It opens the messages among them at their old cursors. One that does not decrypt is `already_read` there, unless an `Unshown` notice in the same page lists it.
The sender is not told, and its offer still finds the message missing: the device may only have requested it. A `Dropped` range was rejected, because the home has these entries.

**Cost.** None.

**Tests.** `client::archives::restored_profile_reports_an_archived_message_that_its_device_has_shown`, `restored_profile_reads_only_the_part_of_the_archive_that_its_device_has_not_shown`.
