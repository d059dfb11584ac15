# A device of 1b487a5 can bring back an inherited identity key

**Found by** a tester (a model) of [the replacement of identity keys](bug-s19-inherited-keys.md).

**Symptom.** After that device had repeated an earlier revocation, an upgraded device listed a key that a revoked device had inherited.

**Cause.** That release moves a device that is already revoked to the end of the list, and the key is derived from the last revoked id.

**Not fixed.** Choosing the newest revocation by the profile's own order is untried. A restored profile would not know that order.

**Test.** `guards-old-release-brings-back-inherited-key` is expected to fail.
