# A late archive reported the link of a device after its removal

**Found by** the tester of the later library fixes (a model). [Deferring device changes](late-archive-hides-linked-device.md) had moved an old duplicate into streams.

**Symptom.** A device gets the entry for a tablet's addition and removal, and then a link and a removal again.

**Cause.** The archived link was applied after the later notice that covers both changes.

**Fix.** A late archive adds no device whose removal the history has.

**Cost.** None.

**Test.** `library-late-archive-links-revoked-device`.
