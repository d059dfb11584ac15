# A recovery is refused after 64 archives at one relay (open)

**Found by** a reader of the records (a model).

**Symptom.** The relay answers `not_admitted`, and names another relay as the remedy. Nothing is lost, but a federation of one relay has no other.

**Cause.** Each recovery leaves a permanent archive, and the limit keeps repeated recoveries from evading the account's quota.

**Why it stays.** A read of an archive is not acknowledged, and a replaced device may read one at any later time, so the relay never knows that an archive is unneeded.
Deleting the oldest would turn this refusal into a loss of unread messages. Without a limit, one account could fill the disk. Neither was built.

**Test.** `account_recovers_at_one_relay_any_number_of_times`, expected to fail.

Status: not reached
