# A restored profile repeated a message from an announced archive

**Found by** a tester of the fixes (a model). It was a regression of e6a4298.

**Symptom.** A profile is restored after two recoveries. It shows a message of the first archive at a new cursor, although its device had shown it, and all former homes are running.

**Cause.** The second archive names the first, and the device stored the second before it read the first. So the first one's entries got new positions.

**Fix.** Before it stores the first page of an archive, a device reads the archives that this page names. Their entries keep their cursors and their order.

**Cost.** A former home that is down can be tried twice before a new incarnation, for 3 s each. If a former home does not answer or the backup cannot decrypt the message, [the repetition remains](restored-reader-repeats-message.md).

**Tests.** `client::archives::profile_that_is_restored_after_two_recoveries_repeats_no_message_at_a_new_cursor`, `device_that_missed_a_move_and_a_recovery_reads_each_archive`.
