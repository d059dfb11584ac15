# L26: a group's newest disks never started after its old disks had committed

**Found by** the directory tester (a model).

**Cause.** Both copies used the group's one boot id, which could not be withdrawn. The old copy's higher index stayed at the directory as evidence.

**Fix and cost.** Those of [L8](bug-l8-copy-of-a-group.md): each term is a boot, so a group withdraws its boots as a single node does.

**Still open, after a fix that was undone.** If the newest disks have started another term after the copy, the evidence names a boot that the old
disks do not know, and they withdraw nothing. For a while they withdrew the boots of their last 60 s of commits instead. A reader of that change (a model)
showed a silent loss: an earlier boot of the old disks remained as evidence, so the newest disks withdrew their own boots in the same way, and the old
disks then served unopposed. A refused start is the lesser bug. `consensus-newest-disks-refused-after-failover` shows it. Left to try: withdraw every boot
that the copy has started, and never the boot of an earlier withdrawal's evidence.

**Tests.** `rollback::newest_disks_of_a_group_start_after_its_old_disks_have_committed`, and `newest_disks_serve_after_their_old_copy_is_exposed`
in the simulator, which catches the mutant `SharedBoot`. `leads-directory-group-newest-disks-refused` passes.
