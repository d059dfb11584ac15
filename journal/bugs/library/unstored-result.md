# A confirmed message became `unknown` if its program exited at once

**Found by** the clients tester (a model), with a job that awaited `send`, exited, and next ran after the delivery window.

**Cause.** The outbox answered the caller first, and stored the result up to 250 ms later. The next process submitted the row again, and got `key_too_old`.

**Fix.** A result that a caller waits for is committed first. If that commit fails, the caller still gets the result, which is true. Storing it in an exit handler was
rejected, because a kill skips that.

**Cost.** `send` waits for two fsyncs of the profile instead of one; concurrent calls share them. The latency was not measured. A sequential sender's copies for
its other devices are batched less.

**Test.** `client::interruptions::result_is_stored_before_send_returns`; `library-confirmed-message-becomes-unknown`.
