# Waiting for many outcomes delayed other messages

**Found by** the clients tester (a model): while a program waited for 100,000 messages to a stopped relay, first messages to others took up to 14 s.

**Cause.** Each call polled its own key, and those polls used up the device's rate limit.

**Fix.** 64 polls run at a time, and one that finds its message pending keeps its permit for 0.5 s. A call may then wait long for its next poll, so the background poll, which
follows each login and asks only for the oldest message of each flow, now also answers the waiting calls.

**Test.** `client::outbox::waiting_for_many_outcomes_stays_within_the_rate_limit`; `library-outcome-polls-delay-other-recipients`.

**Regression.** A tester of the fix (a model) showed that the call for a delivered message waited 30 s behind 4,000 pending ones:
`library-pending-polls-delay-stored-outcome`. A call now returns a stored outcome before it waits for a permit.

**The reproduction failed once in CI**, with one delay of 3.9 s and the next of 0.9 s. The polls were not the cause, as far as measurements show: during the same wait, 360 messages in three runs, which
covered the background poll of each minute, took under 0.5 s each at a load average of 70 to 200, and the runtime's thread was at most 40% busy. A first message waits for five consecutive fsyncs, of the
profile and both relays. One fsync of the profile was seen to take 2.1 s while other tests wrote to the same disk. That a stall caused the failure is an inference; the run's logs were not kept.
The script now keeps its files in memory, with the same workload and limit.
