# A restored relay did not ask the mirror that had its newest messages

**Found by** a tester (a model) of the [search for unlisted segments](unlisted-segments-after-directory-restore.md).

**Symptom.** A relay lost its disk together with the directory. If its mirror was a skipped relay that the backup did not name, it restored older data, or exited with `rollback detected`.
If the relay was newer than the backup and its mirror a directory node that had not started, it served an empty store.

**Cause.** The start asked only the relays in its register, and took an empty register for that of a new relay.

**Fix.** The directory records whom the operator has skipped. An empty or outdated store waits for an answer from each of those relays. After any skip, one with an empty register waits for every directory node.

**Cost.** Those starts, including the first of a new relay, wait for a stopped node until `admin mirror declare-lost`. A skipped relay can block a restore with an invented segment.

**Still open.** If the relay or its skipped mirror is newer than the backup, the start does not wait for that mirror. Nothing that survives names an unknown one.
Asking every skipped relay on an empty register would let one of them block each new relay for good.

**Tests.** The three `skipped_relays::erased_relay_…`, of which `erased_relay_waits_for_a_mirror_that_is_newer_than_the_backup` is expected to fail.

Status: not reached
