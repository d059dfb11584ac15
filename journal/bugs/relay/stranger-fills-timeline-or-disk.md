# S4 and S5: one stranger could fill a timeline, or another relay's disk

**Found by** a user's report; the guards tester (a model) reproduced it.

**Symptom.** After a stranger had sent more than the quota, a friend's message stayed `pending`. After 150 MB to one account of a relay with 72 MiB free, that relay refused everyone.

**Cause.** All senders shared one quota, and all accounts one disk.

| Option | Why not, or its cost |
|---|---|
| A byte count for each sender | A read and a write for each message |
| A summary of the heaviest senders, derived by scanning the timeline | Needs a timer and a stored row, and each move reads the timeline again |
| Decaying counts in memory for the disk | A restart, or a slow sender, fills the disk anyway |
| Shares within the quota | Read entries are evicted only at the quota, so a busy contact of an online account would wait for their retention |
| **A reserve beyond the quota, and sums over the [message index](former-home-suppresses-messages.md) only once space is scarce** | A scan of up to 1,024 rows for each such delivery |

**Fix.** `recipient/shares.rs`. A share is a fraction of what is left, so no count of the senders is needed. The only answer is `RetryLater`, so no message is dropped.

The first version let read entries hold a sender's share of the disk, so that 154 of 401 messages to an online account expired, as its tester (a model) showed.
Such a sender now trims what all devices have read, and only its flow's unread messages count. Evicting what an idle device
has not read would drop messages, so an account with such a device can still grow to its quota.

Another tester (a model) noticed that this still deferred the sender's second device, whose flow had no read message.

**Cost.** A timeline can exceed `max_timeline_bytes` by a quarter. Heavy remote senders wait once [little space is left](disk-share-defers-early.md).

**What remains.** Accounts are free: by calculation, about 120 of them use up the strangers' half of the default reserve. Contacts then still get through. A relay's own accounts, which its operator admits,
are limited only by their quotas. Messages from before the upgrade have no index row, so their sender gets one more share.
No division of bounded space can prevent the first: each of those accounts looks like a new correspondent, and a delivered message cannot be evicted. A share for each sender's relay would only
move the attack to the relay of the honest stranger. `many_strangers_leave_a_share_to_another_stranger` is the expected failure.

**Tests.** `shares` in the simulator. `relay-stranger-fills-timeline` and `relay-stranger-fills-disk` pass.

Status: tried and not fixed
