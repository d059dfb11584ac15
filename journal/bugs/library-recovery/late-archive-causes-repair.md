# A restored device sent an unreadable message after it had read a late archive

**Found by** the device test, at seed 8442: `no further repair`.

**Symptom.** A device was restored after its account's recovery, and read the archive only after its repairs had ended. Its next message was unreadable for one recipient device, and was resent 0.1 s later. Nothing was lost.

**Cause, guessed from the log.** The archive's messages made a session from before the restore the current one.

**Test.** None. The seed depends on timing.

Status: not reached
