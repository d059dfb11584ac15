# The takeover of an upgraded relay called an intact copy damaged

**Found by** a tester (a model) of [an earlier fix](mirror-that-cannot-export.md).

**Symptom.** A relay that had run 1b487a5 with a directory node as its mirror could not be exported.

**Cause.** That release deposits no key for segments on a directory node.

**Fix.** A start deposits those keys.

**Cost.** None is known.

**Test.** `takeover-upgraded-relay-takeover-lacks-key`.
