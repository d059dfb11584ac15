# A repair did not end if a mirror started at a new address

**Found by** the operator tester (a model).

**Symptom.** A crashed relay waited for its mirror at the former address, and stage 2 waited for that relay.

**Cause.** A relay published its descriptor only while its own start waited, or with a lease. A repair grants none.

**Fix.** A leader without a lease publishes it before its report, unless another process of the relay is running.

**Cost.** Two more requests in that report. Without renewals the directory may not know of a running process, so a second copy can replace the addresses until the first renewal after the repair.

**Test.** `directory-mirror-moved-during-repair-is-not-published`.
