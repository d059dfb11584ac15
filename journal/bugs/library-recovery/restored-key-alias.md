# A restored profile repeated a message under another form of its key

**Found by** the clients tester (a model). After `send --also-to --key` and a restore, `send --key` for one of the recipients was shown again.

**Cause.** The message id, by which a recipient recognizes a repetition, was derived from the key as given and not from the base of its three forms.

**Fix.** A new device derives the id from the base. This has no cost.

**Upgraded devices.** A device that an earlier release has created keeps an id for each form, because changing its ids would duplicate the more common repetition of an identical command.
Its envelope names the ids of the two other forms, and a recipient that has shown either does not show it. That costs 75 bytes for each such message with a key, and tells relays that it has one.
A recipient of an earlier release skips the extension.

**Test.** `outbox::tests::aliases_of_an_idempotency_key_share_a_message_id` and `upgraded_device_keeps_its_message_ids`.
`client::outcomes::alias_of_a_forgotten_idempotency_key_is_shown_once_from_an_upgraded_device` replaces a test that had required equal ids.
