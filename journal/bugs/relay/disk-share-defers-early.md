# The disk share deferred messages on a half-empty volume

**Found by** `mirror-restore-exceeds-volume`, after the fix of [S5](stranger-fills-timeline-or-disk.md). Its first volume was then raised from 1,200 to 4,000 MiB, which hid the regression.

**Symptom.** Mail to an offline account stayed `pending` far below its quota, with about half of the volume free.

**Cause.** Shares applied once a timeline exceeded half of the free space, however much that was.

**Fix.** They apply only below 256 MiB of free space beyond the relay's reserve. The script has 1,200 MiB again.

**Cost.** A stranger can fill a timeline up to its quota, or until 256 MiB are left for the other accounts.

**Tests.** That script. `relay-stranger-fills-disk` still passes.
