# Six seeds of the device test failed now and then

**Found by** campaigns of the device test. A seed fixes the draws and not the timing, so each cause has its own test.

| Seeds | Cause | Test |
|---|---|---|
| 1226, 2379, 6739 | [A restored requester](../library-recovery/restored-requester.md), whose sender was revoked or replaced by a recovery from the key | See there |
| 1503, 2669 | [A withheld message](../library/withheld-message.md) was reported although it had been read | See there |
| 2684 | A device that was linked after a recovery was also listed at the former home, by an earlier approval. It read that archive, and got `control` entries for messages whose ids it had inherited. A linked device now skips the incarnations before its link. | `client::devices::device_that_is_linked_after_a_recovery_reads_no_earlier_archive` |

The cause of seed 2669 is from its log. The others are from an earlier analysis whose logs were not kept.

Offers from several devices could also use up a repair's 8 attempts before any had failed. A request that answers an offer is no longer counted:
`repair::tests::offers_are_answered_once_in_a_transaction_and_use_no_attempts`.

After these fixes, 1,535 seeds passed with the stricter checker, 20 at a time, and none failed. They include each of the six seeds once. The last 450 ran with the later
fixes of the library too. Before the fixes about one seed in 650 failed, so this is weak evidence beside the tests above.

## With groups and disappearing messages

| Seed | Cause |
|---|---|
| 11 | [A new device missed its account's removal from a group](../library/new-device-misses-group-removal.md). A member also answered each difference of records only once a minute for each account, although a new device cannot decrypt the earlier answer. It now answers again after a change of either device list: `removal_is_proved_again_after_a_change_of_devices`. |
| 9498 | [A disappearing message left its repair open](../library/disappearing-message-stalls-repair.md), and [the checker lacked a cause of `unconfirmed`](../library/unconfirmed-failure-of-revoked-sender.md). |

| Failed runs, at load averages of 70 to 360 | Before these fixes | After |
|---|--:|--:|
| Seeds 0 to 11, which CI runs | 0 of 192 | 0 of 416 |
| Seed 9498 | 3 of 48 | 0 of 96 |

Seed 11 did not fail again in its 16 runs before the fixes, so its cause rests on the first log and on the tests above.
