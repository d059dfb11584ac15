# The device checker judged a failure by a later envelope

**Found by** the device test, at seed 920.

**Symptom.** `failure has a cause` rejected an `unconfirmed` entry. A backup with a queued first message was restored twice. The first copy detected its restore and sent the message for no device, so a
newly imported device reported it. After a recovery, the second copy [could not detect its restore](bug-restored-outbox-after-recovery.md), and sent the message for all devices.

**Cause.** The checker allows each of these steps, but it looked for the cause of the failure in the message's last envelope, which was sealed two seconds after the failure.
No change of the library can avoid that: the failure is right when it is reported, and the second copy has no record of it.

**Fix.** The checker uses the last envelope before the failure. The causes are the same, and a later envelope no longer explains an earlier failure.

The envelope that the failure names would be wrong, because each device reports a message under the key of its own record.

**Cost.** None.

**Test.** `assert_cause_precedes_failure` in the device test.
