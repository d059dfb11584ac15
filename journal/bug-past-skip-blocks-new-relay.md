# A past skip makes a new relay wait for every directory node

**Found by** a tester (a model) of the [fix that causes it](bug-unlisted-mirror-after-skip.md). Not fixed.

**Symptom.** After `repair --skip-missing`, a new relay's first start waits while one voter is down, or if its `federation.toml` names a removed node. That holds even once every skipped relay has reported.

**Cause.** Only a later repair without a skip deletes `SKIPPED_RELAYS`. Until then, an empty register may be that of an erased relay which is newer than the backup, so the start asks every directory node.

**Rejected by reasoning.** Both changes would let such a relay start without its saved messages:

- Deleting the row after the late reports. Those contain routes but no snapshots, so the register stays empty.
- Omitting nodes that the directory does not list. A restored directory also omits those that have not joined yet.

**Left to try.** Snapshots in late reports, and a list of removed nodes for relays.

**Test.** `directory-past-skip-blocks-new-relay`, expected to fail.
