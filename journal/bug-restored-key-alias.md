# A restored profile repeated a message under another form of its key

**Found by** the clients tester (a model). After `send --also-to --key` and a restore, `send --key` for one of the recipients was shown again.

**Cause.** The message id, by which a recipient recognizes a repetition, was derived from the key as given and not from the base of its three forms.

**Fix.** A new device derives the id from the base. This has no cost.

**Remains.** A device that an earlier release has created keeps an id for each form. Its restored backup cannot know which release has sent a forgotten
message, so changing its ids would duplicate the more common repetition of an identical command.

**Test.** `outbox::tests::aliases_of_an_idempotency_key_share_a_message_id` and `upgraded_device_keeps_its_message_ids`.
`aliases_share_a_message_id_on_an_upgraded_device` is expected to fail.
