# A past skip makes a new relay wait for every directory node

**Found by** a tester (a model) of the [fix that causes it](unlisted-mirror-after-skip.md). Not fixed.

**Symptom.** After `repair --skip-missing`, a new relay's first start waits while one voter is down, or if its `federation.toml` names a removed node. That holds even once every skipped relay has reported.

**Cause.** Only a later repair without a skip deletes `SKIPPED_RELAYS`. Until then, an empty register may be that of an erased relay which is newer than the backup, so the start asks every directory node.

**Failed attempt.** Deleting the row after the last late report made the script pass. But an erased relay that is newer than the backup then started without the messages on a stopped directory node.

**Not built.**

- Snapshots in late reports. A relay that is declared lost sends none, so the wait would remain after most skips.
- Omitting nodes that the directory does not list. A restored directory also omits those that have not joined yet.
- A report by each directory node of the relays whose copies it holds. That would cover all cases, with two new requests and a new table.

**Test.** `directory-past-skip-blocks-new-relay`, expected to fail.

Status: tried and not fixed
