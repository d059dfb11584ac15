# A message is reported as unconfirmed, and then delivered by a second restore

**Found by** the device test, at seed 920.

**Symptom.** A backup with a queued first message was restored twice. The first copy detected its restore and sent the message for no device, so a newly imported device reported it as `unconfirmed`.
After a recovery, the second copy sent it for all devices, and a new device showed it. The checker rejects that history with `failure has a cause`.

**Cause.** The recovery deletes the evidence of the restore, [as in another case](restored-outbox-after-recovery.md), and the second copy has no record of the first one's report.

**Failed attempt.** The checker looked for the cause of a failure in the last envelope before it, instead of the last of all. A reviewer (a model) showed that this accepts more histories, so it was undone.

**Not built.** The outbox could search its timeline for the report before it sends an inherited message. A recovery of the sender can lose that report too.

**Test.** `client::restore_check::unconfirmed_message_is_not_delivered_by_a_second_restore` is expected to fail.

Status: not reached
