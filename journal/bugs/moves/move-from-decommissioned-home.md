# A move from a decommissioned home never ended

**Found by** a model, as a lead that the simulator confirmed.

**Symptom.** The account stayed `arriving` at the destination for ever, and its device got no error.

**Cause.** Only a move with a deferred recovery checked whether its source can still answer.

**Fix.** A copy whose source is the register's decommissioned home fails with `not_admitted`, which advises a recovery. A complete import is still decided by the register alone,
and a copy from an exporter continues. The destination could already abort a copy at any time, so no safety rule has changed.

**Cost.** None.

**Test.** `moves::accepted_move_ends_when_its_source_is_decommissioned` in the simulator.
