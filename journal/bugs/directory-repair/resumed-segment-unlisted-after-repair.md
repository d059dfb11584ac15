# A relay was `protected` by a segment that the repaired directory did not list

**Found by** an intermittent failure of `rolled_back_directory_does_not_roll_back_the_relay`.

**Symptom.** A relay lost its disk a second after a directory repair. Its restore lacked the last commits, and it exited with `rollback detected`.

**Cause.** It had crashed before any relay stored the snapshot with its last segment, and had resumed that segment from its restart record. A writer read its register only once a minute, so it committed to the unlisted segment for that long.

**Fix.** The writer reads its register when the repair asks for routes, which follows the restore of the registers. The existing rule then replaces a register that is rolled back. At first the report did not wait for that check, so a repair could end while the relay was `protected` by the unlisted segment. It now waits until the writer has left that segment.

**Cost.** Two directory reads for each relay in a repair.

**Test.** `mirrors::restore::resumed_relay_replaces_a_register_that_the_repair_has_not_restored`.
