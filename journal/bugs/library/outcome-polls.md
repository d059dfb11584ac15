# Waiting for many outcomes delayed other messages

**Found by** the clients tester (a model): while a program waited for 100,000 messages to a stopped relay, first messages to others took up to 14 s.

**Cause.** Each call polled its own key, and those polls used up the device's rate limit.

**Fix.** 64 polls run at a time, and one that finds its message pending keeps its permit for 0.5 s. A call may then wait long for its next poll, so the background poll, which
follows each login and asks only for the oldest message of each flow, now also answers the waiting calls.

**Test.** `client::outbox::waiting_for_many_outcomes_stays_within_the_rate_limit`; `library-outcome-polls-delay-other-recipients`.

**Regression.** A tester of the fix (a model) showed that the call for a delivered message waited 30 s behind 4,000 pending ones:
`library-pending-polls-delay-stored-outcome`. A call now returns a stored outcome before it waits for a permit.
