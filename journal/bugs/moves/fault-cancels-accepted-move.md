# H10: a short fault at the new home cancelled an accepted move or recovery

**Found by** the history tester (low disk space) and the tester of the relay's leads (a failed probe), both models.

**Symptom.** The command had timed out with "the move goes on when it can". The new home then had little disk space for one chunk, or
an unreachable peer port for a second after a restart. The move and its deferred recovery were gone, and nothing told the user.

**Cause.** Both transient conditions reached `fail_placement`. The probe could not tell a new request from an accepted one, because it
looked for the import in memory.

**Fix.** A route gets its storage id when the first probe has succeeded, which records the acceptance without a new field. An accepted
route waits for the port. On a full disk it discards only the partial copy, and sends no `Pull` until there is space. Standby routes still fail,
because their source offers them again.

Waiting needed two more rules. A long wait would have let the deferred recovery become due although the old home was available, turning
a cancelled move into a loss; the due time is now postponed. And an account that is larger than the free space would fill the disk in a
loop, so the copy pauses for a second for each MiB that it has discarded. The tester of the fix (a model) pointed out that this still
repeats at a fixed rate, so each further pause in one term is four times as long, up to 6 hours.

**Cost.** A move to a relay that never gets space stays pending there, until the account moves elsewhere. If the
account itself exceeds the free space, each attempt suspends that relay's submits until its rows are freed. A waiting move is listed as waiting for the directory.

**Tests.** `moves::accepted_move_outlasts_*` in the simulator. The model has neither fault; the seeded simulation has both.
