# H34: one slow mirror blocked a start although the other was a quorum

**Found by** the tester who followed the relay leads (a model).

**Symptom.** With two mirrors and a quorum of 1, a start with 6 MB of unconfirmed commits took over 50 s behind one slow mirror, and never ended behind a stalled one.

**Cause.** The start waited until every opened mirror had taken those commits, and opened the failed one again in each attempt.

**Fix.** Once a quorum has them, the others get as long again, and at least a second. The segment lists only the mirrors that have the base, so the rule that a base is on
two disks is unchanged. A segment with fewer than `mirror.count` mirrors was already possible.

**Cost.** The mirror that is left out needs a switch and a catch-up or a new copy.

**Test.** `mirrors::trickling::start_continues_with_a_quorum_while_its_other_mirror_trickles`.
The model's `start_may_omit_a_slow_mirror_…` searches all behaviors after such a start, and fails without `Condition::BaseOnTwoDisks`.
