# A directory restore forgot revocations of devices

**Found by** the operator tester (a model).

**Symptom.** A device was revoked after the directory's backup. After a repair and the loss of the home, a recovery by a device that had missed the revocation made it active again.

**Cause.** No report had the recorded device lists, and a device repeats its list only once a day.

**Fix.** With its routes, a home reports the signed list of each account that has a revoked device or was recovered. Its attempts are bounded, so that no account can stall the repair.

**Cost.** One more read for each account in a report, and one request for each such list. A directory of 016f423 refuses those during a repair, which then waits for its upgrade; the upgrade steps put the directory first. If the home is lost without a report or a takeover, only a device can repeat the list.

**Test.** `restored_state::repair_restores_a_device_list_with_a_revocation`.
