# A batch that spanned a recovery left the first incarnation's cursor behind

**Found by** seed 5094 of the device test, in a campaign that a developer (a model) ran.

**Symptom.** Each read of the archive, and with it `synchronize`, fails with a violation of the history's primary key. Conversations can lack the messages of that batch.

**Cause.** The inbox stored the cursor only of a transaction's last entry.

**Fix.** It also stores it where the incarnation changes. For profiles that already have the defect, the readers of archives and conversations and `delete_history` first raise each cursor to the history's last entry.

**Cost.** Two index lookups for each incarnation in those calls.

**Tests.** `batch_that_spans_a_recovery_stores_the_cursor_of_each_incarnation`, `cursor_that_an_earlier_release_has_left_behind_is_raised`.
