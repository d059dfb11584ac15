# A relay changed to a mirror that could not hold its store

**Found by** the operator tester (a model).

**Symptom.** A relay with 40 MB of recent messages left a draining mirror for one with a quota of 16 MiB, and saved nothing more.

**Cause.** It compared offers with the size of its tables, which omits the write buffer and was up to 10 s old.

**Fix.** The size includes half of the unflushed commits, and is measured again before a mirror opens a segment.

**Cost.** Until the next checkpoint, it also counts messages that are already deleted.

**Test.** `mirror-switch-ignores-unflushed-data`.
