# A repair misses a relay that neither the backup nor a report names (open)

**Found by** a reader of the repair's code (a model).

**Symptom.** A relay is admitted after the backup, and an account is recovered there, while no other relay renews its lease. The new relay is down during the repair, which ends without it. The former home serves its older copy until the new relay is admitted again and reports.

**No fix is possible.** The backup and every reporting relay hold the same bytes as if that admission had never happened, in which case the repair must end and the copy is complete. Only a backup after each admission excludes it.

**Test.** `former_home_serves_no_copy_after_a_recovery_at_a_relay_that_no_report_names`, expected to fail.

Status: tried and not fixed
