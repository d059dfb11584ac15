# The register named a mirror's removed node

**Found by** the second operator tester (a model), with [a related bug](other-node-taken-for-mirror.md).

**Symptom.** After its mirror's group had replaced a node, a `protected` relay could not restore its disk.

**Cause.** Every connection also dialed the only address of the mirror's descriptor, so the copy was on another node than the registered one.

**Fix.** New segments use exactly the address that they register.

**Cost.** None is known.

**Test.** `mirror-register-names-removed-mirror-node`.
