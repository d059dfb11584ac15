# A19: Python lost Ctrl-C, and an exit from a signal handler

**Found by.** The library tester (a model), and the tester of public bug reports (a model).

**Symptom.** A busy program kept running after 9 of 70 SIGTERMs and 30 of 90 SIGINTs. One run ended with SIGABRT.

**Cause.** UniFFI's continuation is a `ctypes` callback, which also ran on the main thread, and `ctypes` discards its exceptions. The abort
was a double free: an exception just after a reallocation left the generated buffer builder with the old pointer.

**Fix.** The continuation is a Rust function, and a daemon thread wakes the event loops. Rust never calls Python, so the exit handler that
stopped such calls is gone. The first version still aborted in 1 of 60 runs, which exposed the double free; an interrupted builder now frees
nothing. After that, none of 790 runs aborted, and 3 hung; the two whose stacks were read were in `asyncio.runners._cancel_all_tasks`. The
same program with `asyncio.sleep` in place of each call hung in 3 of 111 runs, so the rest is asyncio's own: an exception in its loop can
drop a task's step.

**The hang at exit.** The task's future was already done, so its cancellation scheduled nothing. A call now waits on a future that keeps the task's callback, and schedules
it again when it is cancelled. My first version recorded the callback by overriding `add_done_callback`, and hung in its 351st run; an interrupt in that override leaves the task without
any future. The second reads the future's private `_callbacks` when it completes. Without the fix, 1 of 500 runs hung; with it, none of 4,000. A task that waits for something other than a call of
the package can still hang in this way.

**Cost.** One thread, and the leak of one argument buffer for a call that is interrupted while it encodes it.

**Test.** `test_exception_of_a_signal_handler_is_never_discarded` loses 206 of 1,000 exceptions on 1b487a5, and none now.
`test_call_is_cancelled_after_an_interrupt_has_dropped_its_wake_up` interrupts each function of a wake-up in turn. It hangs with both earlier versions, except for one run without the fix
that ended in an unexplained segmentation fault. `python-interrupt-lost` and `library-python-signal-exit-is-lost` pass unchanged.
