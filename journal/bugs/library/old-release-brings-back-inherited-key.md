# A device of 1b487a5 can bring back an inherited identity key

**Found by** a tester (a model) of [the replacement of identity keys](inherited-keys.md).

**Symptom.** After that device had repeated an earlier revocation, an upgraded device listed a key that a revoked device had inherited.

**Cause.** That release moves a device that is already revoked to the end of the list, and the key is derived from the last revoked id.

**Fix.** A device derives its key from the revocation that its profile has seen last. This has no cost.

**Remains.** A backup from before both revocations sees them at once, in the changed order. It cannot tell that list from one in which the last revocation is new, and then needs its key.
A key from the whole list would suit both, but an older backup could not derive it once a revocation has left the list.

**Test.** `revocation_that_an_earlier_release_repeats_changes_no_key` and `guards-old-release-brings-back-inherited-key`.
`restored_profile_lists_no_inherited_key_after_a_repeated_revocation` is expected to fail.

Status: tried and not fixed
