# `admin mirror declare-lost` names the source of a running restore (open)

**Found by** a tester (a model) of an [earlier fix](declare-lost-includes-running-mirror.md).

**Symptom.** During a restore without errors, the command declares its running source lost. The receipt check refuses that later, and withdraws any other declaration with it.

**Cause.** The source is awaited from the beginning of the restore.

**Rejected by reasoning.** If it were awaited only after a failure, a mirror that sends its copy arbitrarily slowly could block the start for ever.

**Test.** `source_of_a_restore_is_not_awaited_before_a_failure`, expected to fail.

Status: not reached
