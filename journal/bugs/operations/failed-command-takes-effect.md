# O10: an admin command that failed on a full disk took effect later

**Found by** the reviewer of earlier records (a model), by reading.

**Cause.** The command queued its write and then gave up waiting. A queued write cannot be withdrawn, because a mirror may already have it. A relay without a mirror did the same.

**Fix.** Each changing request first commits an empty row, and fails with "nothing was changed" if that is blocked. Checking the free space instead would refuse
commands that the preallocated log can still take, and would miss the mirror.

**Cost.** One more commit for each command. If the disk fills between the two commits, the outcome is unknown, and the error says so.

**Test.** `admin::commands_that_fail_on_a_full_disk_have_no_later_effect`.
