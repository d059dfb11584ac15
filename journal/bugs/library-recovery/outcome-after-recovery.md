# `wait_for_outcome` returned `Unknown` for a delivered message

**Found by** the library tester (a model), after the sender's recovery. The same profile listed the message as delivered.

**Cause.** The call returned the answer of the new home, which has no earlier outcomes.

**Fix.** It returns the profile's definite outcome in that case. Doing the same in `get_status` broke a test of recoveries, rightly: that call reports what the home knows.

**Test.** `client::outbox::outcome_that_the_profile_has_stored_survives_a_recovery`.

## Related wrong answers

A reader of the project's records (a model) listed these with it.

| Wrong answer | State |
|---|---|
| A restored sender reports `not_stored` for a request that it had answered | [Fixed](replayed-request.md) |
| A device that is added and removed without notices leaves no entry | [Fixed](../library/added-and-revoked-device-leaves-no-entry.md) if it was revoked |
| A recovery reopens an account whose closure the directory lacks | [Fixed](../library-settings/recovery-undoes-revocation.md) |
| A recovery loses an unread message that no device of its sender has any more: `library-recovery-loses-message-of-replaced-sender` | [Open](recovery-loses-message-of-replaced-sender.md) |
| A restored reader that has also lost its home shows a message again: `library-restored-reader-repeats-message` | [Open](restored-reader-repeats-message.md) |
| A recovery restores a lifted block | [Fixed](../library-settings/recovery-restores-lifted-block.md) |
