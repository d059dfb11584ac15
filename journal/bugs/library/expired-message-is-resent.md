# An expired message was shown after its recipient's recovery

**Found by** the second clients tester (a model). The sender was offline until its home had dropped the outcome, and then only sent.

**Cause.** A dropped outcome is provisionally unknown, and unknown messages are offered. Neither the scan nor the resend rules looked at expiries.

**Fix.** The offers after a recovery wait while a message to that account is past its deadline without a known outcome. The scan stores expiries, and an expired message is never resent.

**Cost.** A message that expires only after its offer gives its recipient a `repair_failed` entry.

**Test.** `repair::tests::expired_message_is_not_resent_and_keeps_its_status`; `library-expired-message-is-shown-after-recovery`.
