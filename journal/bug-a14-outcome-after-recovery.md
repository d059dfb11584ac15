# `wait_for_outcome` returned `Unknown` for a delivered message

**Found by** the library tester (a model), after the sender's recovery. The same profile listed the message as delivered.

**Cause.** The call returned the answer of the new home, which has no earlier outcomes.

**Fix.** It returns the profile's definite outcome in that case. Doing the same in `get_status` broke a test of recoveries, rightly: that call reports what the home knows.

**Test.** `client::outbox::outcome_that_the_profile_has_stored_survives_a_recovery`.

## Related wrong answers that remain

A reader of the project's records (a model) listed these with it. None is fixed, and only the first was reproduced.

| Wrong answer | Obstacle |
|---|---|
| A restored sender reports `not_stored` for a request that it had answered: `library-restored-sender-reports-shown-message` | Its `resent` notice does not prove that the resend was saved, so suppressing the report could hide a loss |
| A recovery loses an unread message that no device of its sender has any more | No party has a record of it |
| A restored reader shows a message again that it had not acknowledged | The backup and the home both lack that reading |
| A recovery restores a lifted block, or reopens an account whose closure the directory lacks | The change was only at the lost home |
| A device that is added and removed without notices leaves no entry | The home would have to append the entries |
