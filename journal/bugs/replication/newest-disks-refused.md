# L26: a group's newest disks never started after its old disks had committed

**Found by** the directory tester (a model).

**Cause.** Both copies used the group's one boot id, which could not be withdrawn. The old copy's higher index stayed at the directory as evidence.

**Fix and cost.** Those of [L8](../leases-and-clocks/copy-of-a-group.md): each term is a boot, so a group withdraws its boots as a single node does.

**A first fix for failovers was undone.** If the newest disks have started another term after the copy, the evidence names a boot that the old
disks do not know, and they withdraw nothing. For a while they withdrew the boots of their last 60 s of commits instead. A reader of that change (a model)
showed a silent loss: an earlier boot of the old disks remained as evidence, so the newest disks withdrew their own boots in the same way, and the old
disks then served unopposed.

**The second fix.** Nothing tells the copy where the fork is, so it withdraws all of its last 128 boots, shared ones too. That is harmless: the newest store contains
those, and the directory now holds the evidence, which refuses every older store. A store that serves after a withdrawal commits a floor, and never withdraws
the boots up to it on evidence of an unknown boot. Without a current floor it withdraws nothing. So the evidence against an earlier copy stays.

| Rejected without building | Why |
|---|---|
| Withdraw from the copy's first start without a lease | A copy can start several times, and no start knows that it is the first. |
| Let the directory protect the boots of evidence | That is one more table for a repair to restore. |

**Cost.** One more directory request before an exposed copy exits, and up to 128 of the 1,024 withdrawn boots that the directory keeps for a relay.
A copy that has started more than 128 boots, or leads by over 60 s of commits, still leaves the newest disks refused.

**Tests.** `rollback::newest_disks_of_a_group_start_after_its_old_disks_have_committed`, and three checks in the simulator's `leases`, which catch the mutants
`SharedBoot`, `OnlyLastBootWithdrawn` and `NoWithdrawalFloor`. `replication-group-newest-disks-refused` and `replication-newest-disks-refused-after-failover`
passed unchanged. Since the fix of [L16](../leases-and-clocks/old-copy-answers.md), both simulate a reboot, without which their old disks never start.
