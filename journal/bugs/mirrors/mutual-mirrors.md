# H21: two mutual mirrors with new addresses waited for each other

**Found by** the operator tester (a model).

**Cause.** A start finds a moved mirror through its descriptor, which a relay published only under a lease, and so only after its own start.

**Fix.** A single node whose start has taken 2 s publishes its descriptor, if it has a mirror and the directory sees no other copy running.

**Cost.** A second copy that starts while the original is silent can redirect peers and devices to itself. The original publishes its own descriptor again after its next renewal.

**Test.** `mirrors::switching::mutual_mirrors_start_after_a_crash_although_both_have_a_new_address`.
`mirror-mutual-mirrors-change-address` passes.
