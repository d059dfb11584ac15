# A repair restored withdrawn boots without their evidence

**Found by** a reader (a model) of the fix of [L26](../replication/newest-disks-refused.md). It was reproduced on the directory's rules, not on processes.

**Symptom.** After the repair the directory had no receipt of the relay, so any old store could get a lease.

**Cause.** A withdrawal is in the snapshot, which every relay gets. The receipt that replaces the withdrawn one was only in the receipt pages, which 16 relays read and store later.

**Fix.** The snapshot ends with that receipt, and a repair merges it like one from a page. Snapshots of relays without a withdrawal are unchanged.

**Cost.** About 110 bytes in such a snapshot. A withdrawal from before the upgrade still lacks it.

**Test.** `restored_receipt_of_a_withdrawn_boot_is_replaced_by_the_evidence`, which had expected no receipt.
