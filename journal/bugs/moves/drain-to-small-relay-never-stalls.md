# A drain to a relay without room never stalled

**Found by** a tester (a model) of [an earlier fix](../operations/drain-never-stalls.md).

**Symptom.** A drain whose only account fitted no destination stayed `running`.

**Cause.** The destination fetched the first chunk after each offer, which counted as activity.

**Fix.** That chunk does not count.

**Cost.** None is known.

**Test.** `move-drain-to-small-relay-never-stalls`.
