# L22: a WebSocket confirmed an envelope with an invalid signature as saved

**Found by** a model that read the project's records; the guards tester (a model) confirmed it.

**Symptom.** The submit got `pending`, and the message later expired as `invalid_signature`. A relay of an earlier release cannot decode
that timeline entry, and refused the account's move.

**Cause.** The sender's home [skipped the check](../../signature-checks.md#no-check-at-the-senders-home) for speed.

**Fix.** Every submit is verified again. The expiry of invalid envelopes stays, for outboxes that the last release has filled.

**Cost.** The saving is lost: signatures were 14.2% of a relay's profile with the check, and 9.1 to 11.5% without. It was not measured again.

**Still open.** An `invalid_signature` entry that already exists blocks a move to a relay of 3adfe4f until it is trimmed.

**Test.** `device_guards::envelope_with_an_invalid_signature_is_refused_and_leaves_its_key_unused`. It replaces a test that asserted the
wrong answer.
