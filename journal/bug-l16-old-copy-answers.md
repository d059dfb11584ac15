# L16: an old copy answered, or was exported, until a witness connected (partly fixed)

**Found by** the reviewers of earlier records, and shown by the history tester and the directory tester (models). A takeover from a mirror that had
gone back by one message completed, and that message stayed `delivered` but never appeared.

**Cause.** A start and an exporter check only the directory's receipt, which was as old as the relay's last renewal.

**Fix.** A relay that loses a link within 5 minutes of a message gives the peer's last receipt to the directory, which verifies it and raises its own.
The report suggested that the exporter ask all peers. That needs a new peer frame and an answer from each of 400 relays, and does not help a start.

**Cost.** One directory request for each lost link. An export from a copy that lacks a witnessed commit now waits, with a reason, instead of losing
that commit silently. If no later copy exists, the operator can only declare the relay lost with its mirrors, as for any older copy.

**Still open.** I found no fix for these:

- A commit that only a device has witnessed, or a peer that is down, not upgraded or later than the relay's start. A start cannot wait for every witness, and waiting for the directory before each answer would put it on every message's path.
- A commit in a term that the directory has not heard of. It cannot order the receipts of two boots.
- A copy beside a paused original. The directory cannot tell that from a restart after a crash, unless each restart waits for a whole lease.

I did not rerun the history scenario `both-copies-rolled-back-recent`, whose relay starts at once and so races with the peers' reports.

**Tests.** `rollback::peer_gives_the_directory_the_last_receipt_so_that_an_old_copy_never_serves`,
`peer_raises_only_the_index_of_the_stored_boot_with_a_valid_signature`, and the simulator's mutant `NoPeerReport`.
`leads-directory-takeover-from-old-mirror` passes, because the takeover waits.
`copy-serves-beside-paused-original` shows the first and third open case, and is expected to fail.
