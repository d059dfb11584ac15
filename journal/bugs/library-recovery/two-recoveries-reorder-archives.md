# Two recoveries reordered the messages of an offline device

**Found by** the clients tester (a model).

**Symptom.** While a device is offline, its account is moved and recovered twice. With all relays running, it shows one sender's messages as second, third, first.

**Cause.** Only the second archive names the first, and the device stored the second before it read the first.

**Fix.** That of [the repeated message](announced-archive-repeats-message.md): a device first reads the archives that an archive's first page names.

**Cost.** None further.

**Test.** `client::archives::device_that_missed_a_move_and_a_recovery_reads_each_archive`, which had expected the wrong order.
