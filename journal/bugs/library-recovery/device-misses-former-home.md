# A device that did not know the last home read no archive

**Found by** the clients tester (a model) for a profile of 1b487a5, and by a reader of the code (a model) for a device that was offline during a move.

**Symptom.** After a recovery by another device, this one never showed its unread messages while their senders were offline.

**Cause.** A device recorded only the home of its last stored route. That is the wrong one after a move, and 1b487a5 stored none.

| Option | Why not |
|---|---|
| The directory keeps each account's former homes | A new table, which every repair would have to restore |
| Follow the earlier homes' redirects | A drained relay is gone |
| **The recovering device names the home in a notice** | Chosen. It has just looked the route up |

**Fix.** That device queues the notice when it stores the new route, so also after an interrupted command. The others search the first entries for it before they store any,
which keeps the order, and also accept it later. An archive contains the notice for the one before it. A profile without a route keeps its stored home until it has one,
which covers a recovery by an earlier release.

**Cost.** One notice for each recovery of an account with several devices, whose devices download up to 341 entries twice.

**Limit.** After a missed move, the recovering device must run this release and reach the new home once.

**Tests.** `client::archives::device_that_missed_a_move_and_a_recovery_reads_each_archive` and `profile_of_a_release_without_a_stored_route_reads_the_archive`; `library-upgraded-profile-ignores-archive`.
