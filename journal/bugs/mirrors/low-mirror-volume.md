# A mirror with little free space stopped its relay's reads (partly fixed)

**Found by** the developer of the fix of [H13](mirror-near-quota.md) (a model), by reading.

**Symptom.** With 110 MiB free on its only mirror, a relay answered every read and acknowledgement with `unavailable`, so nothing could free the volume.

**Cause.** A source's headroom ended at the mirror's reserve of at least 128 MiB. A relay whose own store fills its disk stops exactly there, and so stopped each relay that had no other mirror.

**Fix.** Headroom may use the reserve, down to half of a relay's own, or to 32 MiB on other nodes. The quota still excludes all of it, so new messages wait as before.

**Cost.** A relay can be left with half of its reserve for its compactions.

**Still open.** Below that, or if writes fail, the mirror accepts no commit. A deletion is a commit, and confirming it on one disk would let a restore undo it. A read waits for the commits before it, because its
partition has already applied them. Preallocated space would only postpone this, because a program that fills the volume also takes what is released.

**Tests.** `mirror-low-mirror-volume-stops-reads`. `relay_serves_reads_while_every_write_of_its_only_mirror_fails` is expected to fail.

Status: not reached
