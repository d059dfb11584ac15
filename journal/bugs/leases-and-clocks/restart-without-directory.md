# H16: during a directory outage, a restart of a relay or of its mirror stopped the relay (partly fixed)

**Found by** the reviewers of earlier issues and records (models), and shown by `restart-without-directory`.

**Cause.** Either restart needs a new segment, and a relay's also a new lease. Both come from the directory.

**Fix.** The next process continues from [restart records](../../../docs/restarts.md), as if the previous one had been paused. A mirror resumes its unsealed segments under a new
boot id, and seals them once the directory answers. A relay resumes its segment, its lease and its boot. The rules for segments come from unreleased work, with these changes:

| There | Problem | Here |
|---|---|---|
| The record held the last commit, and every start replayed it. | That changed starts outside an outage; see [L15](undetected-rollback.md). | It holds only the position. |
| Any relay resumed its lease. | A stopped, unmirrored relay would serve beside the copy that has replaced it. | Only a relay whose mirror accepts the segment |
| A resumed relay started a new boot. | The directory ignores a peer's receipt of an unknown boot, so a takeover could miss a rollback. | It continues the boot. |
| A record could be read any number of times for 5 minutes. | | One process takes it, within a minute. |
| A mirror resumed the segment of a revoked relay. | A restart forgets revocations. | A revocation closes it. |

The storage tester (a model) found a regression with `mirror-resumed-mirror-fills-quota`. A relay did not measure its copy on a resumed mirror, filled the quota, and had no room
for its next segment. It now measures the copy, and defers messages as near any quota.

**Cost.** One `pwrite` for each commit on the relay and on its mirror, which I did not measure, and one more directory request at a start and at a graceful stop.

**Still open.** A start needs the directory after a reboot or a longer stop, after a kill between sending a commit and logging it, and on an unmirrored or replicated relay.
`restart-without-directory-after-reboot` shows the first. Neither a disk nor a mirror can prove that a lease has not ended: a reboot resets the monotonic clock,
and the wall clock may have been set back. A relay also cannot tell an outage from a partition, beyond which the directory commits a recovery once the lease ends. Serving would then give an account two homes.

**Tests.** `restarts::` on real processes, `lease_is_resumed_only_before_its_end_and_with_its_boot_and_delivery_window`, and the mirror simulator, which finds a
violation without each of five conditions. It does not model the lease's record, or a mirror that is copied. `restart-without-directory` passes.

`mirrored_relays_deliver_without_the_directory_and_resume_after_a_restart_without_it` still asserted that the restarted relay is not ready
after 3 s, which now depended on timing. It simulates a reboot, with the same assertions.

Status: tried and not fixed
