# A linked device showed messages from before its link

**Found by** the library tester (a model). An imported device approved a link before it had read its timeline. It then requested an old message,
and the new device showed the resend.

**Cause.** A resend starts from the requester's fallback key, which the linked device has inherited.

**Fix.** A device opens a resend for another device only if it has requested that message too.

**Remains.** A modified client could still decrypt it. Preventing that needs a new fallback key at each link, but an Olm account holds only two,
and senders use one for 30 days. [Backups and restored outboxes](../library-recovery/backup-exposes-read-messages.md) can expose messages too.

**Test.** `client::devices::linked_device_does_not_show_an_earlier_message_that_is_resent_to_its_approver`; `library-linked-device-reads-resent-history`.
