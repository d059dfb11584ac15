# A copy that was never sent was not reported

**Found by** the clients tester (a model). A job on a linked device exited after `send`, with the copy in its outbox. The first device closed
the account, and had neither the message nor a `sent_messages_missing` entry after the job had run again.

**Cause.** The outbox dropped copies that the home had refused.

**Fix.** It tells their addressees in a notice, which a closed account can send. This has no cost.

**Remains.** A device that is revoked first, or never runs again, cannot report its copy. The home knows only the account's highest key, which any later
envelope replaces, and forgets a flow after the delivery window. An entry at every revocation would be false for most. A fix needs the home to save a message
and its copy together. A random workload has twice shown the same gap after a killed and repeated `vireo send` whose profile was then restored.
Why the repeated command left no copy is not known.

**Test.** `client::outcomes::copy_that_a_closed_account_cannot_send_is_reported`. `copy_that_a_revoked_device_has_not_sent_is_reported` is expected to fail.

Status: not reached
