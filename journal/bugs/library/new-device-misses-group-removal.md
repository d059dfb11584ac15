# A new device misses its account's removal from a group

**Found by** the device test, at seed 11 on a machine with a load average of 120: `group converges`.

**Symptom.** An account is removed from a group. One of its devices, which has not read the removal yet, links a new device. The new device learns of
the group without the removal, and still lists its account as a member after two messages to the group.

**Cause.** The removal is encrypted for the devices of that time, and the old device then sends the new one its outdated records. Any other change is
repaired by the next message's digest, but a removed account gets no next message.

**Fix.** The result no longer depends on the order of the two notices:

| Rule | Needed when |
|---|---|
| A device opens a group's notice with inherited keys too. | The approver goes offline before it reads the removal |
| It keeps the removal from a group that it does not have, within the limit of invitations. | The removal precedes the outdated records |
| A device that learns of the removal sends the proof to its own account. | The new device was imported, and inherits no key |
| A new device list is announced with the proofs of earlier removals. | A member that lacks the removal sends the new device the group |

**Test.** `device_that_is_linked_after_a_removal_knows_it_whether_or_not_its_approver_does` fails without the first or the second rule, and
`imported_device_learns_of_a_removal_from_the_device_that_reads_it_later` without the third.
