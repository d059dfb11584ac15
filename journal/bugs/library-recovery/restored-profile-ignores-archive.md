# A restored profile left unread messages in the archive

**Found by** the developer (a model), as the cost of a fix for duplicates.

**Symptom.** A device reads the new timeline while the former home is down, and is then restored. When that home returned, the device did not read its archive.

**Cause.** A backup cannot tell what its device has shown from an archive, so it read none.

**Fix.** A device that enters an incarnation with unfinished archives sends itself their positions, before it acknowledges anything. Whatever it shows from them later takes the position of a
placeholder notice. A restored profile that finds the first notice and no placeholder continues after those positions, once it has replayed the timeline and so knows the resent messages.

A notice for each archive that *was* read would be rarer, but its absence proves nothing once the home has dropped entries.

**Cost.** One notice for each device at a recovery whose former home does not answer.

**Test.** `client::archives::restored_profile_reads_only_the_part_of_the_archive_that_its_device_has_not_shown`.
