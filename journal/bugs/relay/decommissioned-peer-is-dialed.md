# A decommissioned peer stayed "unreachable" for a day

**Found by** the operator tester (a model).

**Symptom.** After a peer had drained and left, `vireo_unreachable_peers` stayed at 1 and `doctor` warned, with no message queued.

**Cause.** The link kept dialing to present the peer's last receipt.

**Fix.** Once the peer is decommissioned, the link stops that and forgets the failures. Queued messages would dial it again.

**Tests.** `cancelled_presentation_ends_the_dials_and_their_failure` in the link's tests, and the script `operator-decommissioned-peer-stays-unreachable`.
