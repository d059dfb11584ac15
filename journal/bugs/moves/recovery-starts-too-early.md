# A pause of the new home, or a directory election, turned a possible move into a recovery

**Found by** a reader of an earlier fix and by the core tester (models).

| Case | Cause | Fix |
|---|---|---|
| The new home was paused, or could not commit, beyond the delay. It then claimed before the source could answer. | Its own stall counted as the source's silence; only a restart or a lost lease did not. | Silence is counted at each answer of the directory, with at most 2 s for one interval. After 10 s without one, the source gets another 25 s. |
| The directory held an election during the wait, and the old home returned before a claim could have committed. | The delay was computed once, and the election had extended the lease. | The new home asks for the claim delay again when it is due. The first answer is stored as the limit, so neither elections, restarts nor a hostile home postpone the recovery for ever. |

**Cost.** A home that renews between the request and its due time, and is silent at both, delays the recovery by one more lease.

**Tests.** `moves::destination_that_was_paused_beyond_the_delay_tries_the_move_first` and `moves::directory_extends_the_delay_of_a_recovery_once_also_across_a_restart` in the
simulator. The tester's script passes too. No safety rule changed: both fixes only delay a claim.
