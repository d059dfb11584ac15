# H36: a start's repair failed if the local log was ahead of the mirror

**Found by** the storage tester as a lead, and reproduced by the tester who followed the relay leads (models).

**Symptom.** With a damaged block and one commit in flight at a crash, the start logged `the mirrors hold no complete copy up to commit 34`, and exited once.

**Cause.** The repair asked the mirrors for a commit that only the local log had.

**Fix.** It reads the mirrors' state and appends the local records in the same atomic replacement. The tester suggested registering the segment first and repairing
afterwards. I did not, because registering checks the receipt, whose row may be the damaged one.

**Cost.** None that I know of.

**Test.** `mirrors::unconfirmed_commits::first_start_repairs_a_damaged_store_whose_log_is_ahead_of_the_mirror`.
