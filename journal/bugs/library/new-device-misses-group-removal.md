# A new device misses its account's removal from a group

**Found by** the device test, at seed 11 on a machine with a load average of 120: `group converges`.

**Symptom.** An account is removed from a group. One of its devices, which has not read the removal yet, links a new device. The new device learns of
the group without the removal, and still lists its account as a member after two messages to the group.

**Cause, inferred from the log and not confirmed.** The approving device sends its outdated records. A member answers a removed sender with the proof only
once in `EXCHANGE_INTERVAL` (60 s) for each account and pair of digests, and may already have answered the approving device.

**Test.** None. The seed depends on timing.

Status: not reached
