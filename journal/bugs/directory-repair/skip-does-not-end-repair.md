# One skip does not end a repair if another relay has lost its disk (partly fixed)

**Found by** a tester (a model) of the [fix that causes it](unlisted-mirror-after-skip.md).

**Symptom.** After `repair --skip-missing`, the directory stays in stage 2 and decides nothing. `directory declare-lost`, the next step for a relay that will not return, failed too.

**Cause.** The erased relay waits for the skipped one, which may have become its mirror. It has reported in stage 1, so stage 2 waits for its routes.

**Fix.** Stage 2 accepts `declare-lost --with-mirrors --discard-accounts` for a skipped relay that has not reported. The erased relay then restores its store, and the repair ends.

**Cost.** That command cannot wait until the running relays have its snapshot, because they renew no lease during a repair.

**Still open.** The skip alone does not end the repair. Without the relay's wait, it loses saved messages again. Skipping it automatically would expire messages to its newer accounts without the operator's consent.

**Tests.** `skipped_relays::declared_loss_of_a_skipped_relay_ends_the_repair_that_waits_for_an_erased_relay` and `repair_accepts_only_the_loss_of_a_skipped_relay_without_a_report`. `directory-skip-does-not-end-repair` is expected to fail.

Status: tried and not fixed
