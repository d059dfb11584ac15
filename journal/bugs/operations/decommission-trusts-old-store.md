# `decommission` accepted an old or missing store

**Found by** a reviewer (a model), by reading.

**Symptom.** With a backup in the data directory, or the unmounted volume of an unmirrored relay, the command found no archive and succeeded.

**Cause.** It compared the store with nothing, and refused a missing one only if the relay had a mirror.

**Fix.** As at a start, the store must contain the directory's receipt and this machine's, and no recorded rollback. A missing store is refused if the relay has ever had a receipt.

**Cost.** A follower that lacks the last commits is refused too. After a reboot, a copy from the relay's last second passes, as it does [at a start](../leases-and-clocks/old-copy-answers.md).

**Test.** `drain::decommission_reads_the_log_of_a_killed_relay_and_refuses_an_old_or_missing_store`.
