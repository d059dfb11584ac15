# A relay has one copy while it replaces a rolled-back mirror register (open)

**Found by** a reader of [a related fix](resumed-segment-unlisted-after-repair.md) (a model).

**Symptom.** A repair misses a relay's last segment. The relay clears its register and copies its store again. If it loses its disk meanwhile, it exits with `rollback detected`, although its mirror had every commit.

**Cause.** A start with a store asks no other relay for unlisted segments, because an invented one would block it. Without those, the register cannot describe the log.

**Not built.** Returning the segments that the relay's own store confirms, before the register is cleared.

**Test.** `relay_is_restored_during_the_replacement_of_a_rolled_back_register`, expected to fail.

Status: not reached
