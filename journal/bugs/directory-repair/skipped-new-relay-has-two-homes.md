# A former home did not wait for a skipped relay whose first start followed the backup

**Found by** a tester (a model) of an [earlier fix](unwitnessed-departure.md).

**Symptom.** An account was recovered at a relay that the backup lists as admitted but never started. A repair skipped that relay, and the former home reported a message `delivered` that the recipient never read.

**Cause.** `may_have_unreported_routes` inferred from the restored rows that the relay had never started.

**Fix.** Each relay that the operator has skipped counts, until it has reported or is decommissioned.

**Cost.** A skipped relay that has really never started blocks returns and exports until it starts or is declared lost.

**Tests.** `return_waits_for_a_skipped_relay_without_a_known_start` and `directory-skipped-new-relay-has-two-homes`. The simulator has no mutant for this condition.
