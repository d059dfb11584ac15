# An archive skipped positions without a `Dropped` entry

**Found by** seed 2657 of the device test, in a campaign that a developer (a model) ran.

**Symptom.** A device is linked again in the second incarnation, and reads that one only as an archive. Its history continues at position 19 without an entry for the first 18.

**Cause.** The reader of an archive moved its cursor to the first retained position. Only the reader of the current timeline reported such a range.

**Fix.** Both readers use the same check of positions, and store a `Dropped` entry.

**Cost.** None.

**Test.** `client::archives::entries_that_an_archive_hides_from_a_device_are_reported_as_dropped`.
