# Each device of a sender had its own share of the disk

**Found by** a model, as a lead on the [shares](stranger-fills-timeline-or-disk.md) that the simulator confirmed.

**Symptom.** If a timeline retained read entries for an idle device, a deferred sender continued from another device.

**Cause.** In that case only the unread messages of one flow were counted.

**Fix.** The count covers all of the sender's flow records.

**Cost.** One more scan for such a delivery. Each flow counts as one of the 1,024 messages, which keeps the reads bounded.

**Test.** `shares::devices_of_one_sender_have_one_share_of_the_disk` in the simulator.
