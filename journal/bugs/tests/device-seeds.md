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
