# A repair misses a move whose only witness is lost (open)

**Found by** readers of the records (models).

**Symptom.** A move commits after the directory's backup, and the former home does not learn of it. The directory is restored and the new home is declared lost. The former home serves its
older copy, without a `reset` entry for the messages that the new home had received.

**Why the servers cannot fix it.** Every surviving node is in the same state as if the move had never committed, in which case that copy is complete. Keeping such accounts fenced would
force a recovery on each. For a recovery or takeover that the home has missed, that would be every account of each relay that was down. The operator confirms the loss with `--discard-accounts`.

**Tests.** `former_home_serves_no_copy_after_a_move_whose_only_witness_is_lost` and `former_home_serves_no_copy_after_a_recovery_whose_only_witness_is_lost`, expected to fail.

Status: tried and not fixed
