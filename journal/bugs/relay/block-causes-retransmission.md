# S4: a block caused gigabytes of retransmission

**Found by** a user's report; the core tester and the tester of the relay's leads (models) reproduced it.

**Symptom.** For 3 MB of messages to a recipient that had blocked their sender, the sender's home transmitted 6 GB.

**Cause.** A refusal does not raise `delivered_through`, so every later message in flight got `OutOfOrder`. Each attempt resolved one
message and repeated the whole window at once.

**Fix.** The recipient's home also refuses a message whose predecessor it has expired. Rule 3 only has to keep `delivered_through` from
passing an unresolved expired key, and a refusal does not move it. For homes of earlier releases, the sender shrinks its window to 8
after `OutOfOrder`.

**Cost.** After a lost delivery, a flow needs three or four round trips to regain its window.

[Shares](stranger-fills-timeline-or-disk.md) keep one stranger from filling the timeline.

**Tests.** `transmission::queue_of_a_blocked_sender_is_transmitted_once` in the simulator. The model can now block and unblock, and catches
the mutant `append-after-expired-key`, which relaxes rule 3 for appends too.
