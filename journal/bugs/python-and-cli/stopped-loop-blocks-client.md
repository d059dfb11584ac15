# A15: a call on a stopped event loop blocked the client

**Found by.** The tester of public bug reports (a model).

**Symptom.** With calls pending on a loop that no longer ran, every later call hung, also in an exit handler.

**Cause.** Python polled the futures. Tokio's fair mutex handed the profile's connection to a waiter that was never polled again.

**Fix.** `run_call` polls each call once, which keeps their order, and runs the rest as a Tokio task that a cancellation aborts. That covers
every lock and semaphore of the client.

**Cost.** One task for each call that does not complete at once. Not measured.

**Test.** `test_calls_that_are_not_resumed_block_no_other_call` fails on 1b487a5. The script `python-stopped-loop-blocks-client`
passes.
