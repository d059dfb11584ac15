# A19: Python lost Ctrl-C, and an exit from a signal handler

**Found by.** The library tester (a model), and the tester of public bug reports (a model).

**Symptom.** A busy program kept running after 9 of 70 SIGTERMs and 30 of 90 SIGINTs. One run ended with SIGABRT.

**Cause.** UniFFI's continuation is a `ctypes` callback, which also ran on the main thread, and `ctypes` discards its exceptions. The abort
was a double free: an exception just after a reallocation left the generated buffer builder with the old pointer.

**Fix.** The continuation is a Rust function, and a daemon thread wakes the event loops. Rust never calls Python, so the exit handler that
stopped such calls is gone. The first version still aborted in 1 of 60 runs, which exposed the double free; an interrupted builder now frees
nothing. After that, none of 790 runs aborted, and 3 hung; the two whose stacks were read were in `asyncio.runners._cancel_all_tasks`. The
same program with `asyncio.sleep` in place of each call hung in 3 of 111 runs, so the rest is asyncio's own: an exception in its loop can
drop a task's step. Only `loop.add_signal_handler` avoids it.

**Cost.** One thread, and the leak of one argument buffer for a call that is interrupted while it encodes it.

**Test.** `test_exception_of_a_signal_handler_is_never_discarded` loses 206 of 1,000 exceptions on 1b487a5, and none now.
`reports-python-interrupt-lost` passes. `library-python-signal-exit-is-lost` is unchanged, and an intermittent expected failure because of
asyncio.
