# L16: an old copy answered, or was exported, until a witness connected (partly fixed)

**Found by** the reviewers of earlier records, and shown by the history tester and the directory tester (models). A takeover from a mirror that had
gone back by one message completed, and that message stayed `delivered` but never appeared.

**Cause.** A start and an exporter check only the directory's receipt, which was as old as the relay's last renewal.

**Fix.** A relay that loses a link within 5 minutes of a message gives the peer's last receipt to the directory, which verifies it and raises its own.
The report suggested that the exporter ask all peers. That needs a new peer frame and an answer from each of 400 relays, and does not help a start.

**Cost.** One directory request for each lost link. An export from a copy that lacks a witnessed commit now waits, with a reason, instead of losing
that commit silently. If no later copy exists, the operator can only declare the relay lost with its mirrors, as for any older copy.

**Second fix.** A leader writes the receipt of each commit to a restart record on a memory file system, before any output. A start on that machine
requires it, whatever the data directory, so a restored backup, a reverted volume and a rehearsal's copy are refused without any witness. The record counts only while the
directory's receipt is of its boot, or of the boot that its lease came from. Otherwise the record of a withdrawn copy would refuse the newest store. It costs
one `pwrite` for each group commit, which I did not measure. A rollback of a commit that nobody had seen is now refused too.

The tester of this fix (a model) found two gaps. A process read the record only at its start, although it may then wait for the directory while the original commits. And only a
leader wrote one, which my tests hid by sharing a machine. A start now reads it until its first lease, and followers record what they apply, which lags by up to one
heartbeat. `lease-copy-started-early-serves-on-same-machine` and `lease-old-disks-of-group-serve-on-same-machines` show both.

**Still open, after a reboot or on another machine.** An old copy answers until a witness connects if only a device, or a peer that reports late, has seen the
lost commit, or if that is of a term that the directory has not heard of. A copy that lacks nothing can serve beside a paused original.

No rule can close this while a relay saves during a directory outage. Take one run in which the relay loses power at time T, and another in which its
disk is copied block by block at T and one more message is saved. A start from that disk gets the same bytes from the disk, the directory and the peers in both, and
must serve in the first. Comparing inode numbers would detect only copies of files, and would refuse every current one too; I did not build it.

A second developer (a model) checked this argument. It covers `copy-serves-on-another-machine`: the original is paused, and the same copy must serve if no second message is sent. It omits two witnesses:

- An original that still runs, but has lost the race for the directory. Passing its receipt to the copy would end the copy sooner, but not before its first answers.
- The restart record of a mirror whose disk is reverted without a reboot, while its relay's is reverted with one. The mirror only declines to resume the segment. I did not make it report the recorded index. The
  protocol can express that only as a tail that the mirror cannot supply, from which trims are computed, and a relay that has merely crashed before its own sync would then wait for `declare-lost`.

I did not rerun the history scenario `both-copies-rolled-back-recent`, whose relay starts at once and so races with the peers' reports.

**Tests.** `rollback::peer_gives_the_directory_the_last_receipt_so_that_an_old_copy_never_serves`,
`peer_raises_only_the_index_of_the_stored_boot_with_a_valid_signature`, and the simulator's mutant `NoPeerReport`.
`takeover-from-old-mirror` passes, because the takeover waits.
The second fix has `rollback::old_copy_is_refused_without_a_witness_on_the_machine_of_the_newest_data` and the mutants `NoLocalReceipt` and `NoLeaseBoot`.
`copy-serves-beside-paused-original` passes because its copy shares the machine. `copy-serves-on-another-machine` shows the open case, and is expected to fail.
The tests of the other witnesses now remove the record, so that each still depends on its own witness.

Status: tried and not fixed
