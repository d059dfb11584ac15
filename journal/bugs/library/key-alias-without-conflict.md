# An idempotency key was accepted with other content

**Found by** a model that read the fix of `library-key-repeats-with-other-recipients`: `send BOB a --also-to CAROL --key K`, then `send BOB b --key K`, sent `b`.

**Cause.** The forms `KEY`, `KEY/RECIPIENT` and `KEY/RECIPIENT/0` matched only if their digests did. The digest covers the recipient too, so a mismatch did not prove a conflict.

**Fix.** A row with a key stores its recipient. Another form of the key for that recipient gives `key_conflict`.

**Cost.** 32 bytes for each key. A program that used one key for different content to one recipient, in `send` and in `send_to_many`, now gets the documented error. Keys that 1b487a5 has stored behave as before.

**Test.** `outbox::tests::alias_of_an_idempotency_key_conflicts_only_for_the_same_recipient`; `library-key-accepts-other-content`, by the second clients tester (a model).
