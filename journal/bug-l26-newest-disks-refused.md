# L26: a group's newest disks never started after its old disks had committed

**Found by** the directory tester (a model).

**Cause.** Both copies used the group's one boot id, which could not be withdrawn. The old copy's higher index stayed at the directory as evidence.

**Fix and cost.** Those of [L8](bug-l8-copy-of-a-group.md): each term is a boot, so a group withdraws its boots as a single node does.

That was not enough. If the newest disks had started another term after the copy, the evidence named a boot that the old disks did not know, and
they withdrew nothing. They cannot know the fork then, so they withdraw the boots of their last 60 s of commits. The mutant `UnknownBootWithdrawsNothing` shows it.

**Tests.** `rollback::newest_disks_of_a_group_start_after_its_old_disks_have_committed`, and `newest_disks_serve_after_their_old_copy_is_exposed`
in the simulator, which catches the mutant `SharedBoot`. `leads-directory-group-newest-disks-refused` passes.
