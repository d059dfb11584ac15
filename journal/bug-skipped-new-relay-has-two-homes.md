# A former home did not wait for a skipped relay whose first start followed the backup

**Found by** a tester (a model) of an [earlier fix](bug-unwitnessed-departure.md).

**Symptom.** An account was recovered at a relay that the backup lists as admitted but never started. A repair skipped that relay, and the former home reported a message `delivered` that the recipient never read.

**Cause.** `may_have_unreported_routes` inferred from the restored rows that the relay had never started.

**Not fixed.** Left to try: counting each relay in `SKIPPED_RELAYS`. The script `directory-skipped-new-relay-has-two-homes` is expected to fail.
