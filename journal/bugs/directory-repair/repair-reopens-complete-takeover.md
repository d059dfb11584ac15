# After a repair, relays waited for a complete takeover whose copy was deleted (partly fixed)

**Found by** the operator tester (a model).

**Symptom.** A repair without a skip restarted a complete export, which waited for a mirror that was switched off. Each relay that had restarted got no lease.

**Cause.** The relay that was taken over counted as unreported until its exporter had restored the store again.

**Fix.** It counts as reported. Its accounts have left, so the destinations and the exporter's record have their routes. The export still [starts again](repeated-takeover.md), and still waits for skipped relays.

**Cost.** If a destination and the exporter's record are both lost, an earlier home that missed a recovery can return before the repeated export has reported.

**Still open.** Without a copy, the takeover stays in `sealing`, so a second repair lists the relay as missing, and after a skip the others wait until it is declared lost. No snapshot records that it was complete.

**Tests.** `directory-repair-reopens-takeover-without-copy`, and the simulator's condition `ExemptCompleteTakeovers`. `second_repair_does_not_wait_for_a_complete_takeover_without_a_copy` is expected to fail.

Status: not reached
