# A short Python program never answered repair requests

**Found by** the clients' tester (a model). A job sent a message and exited. After five more runs, the recipient's new device still had only an `unreadable` entry.

**Cause.** The library's page tells a short-lived program to call `close`. In Python that call was `finish_maintenance`, which no page named and whose docstring mentioned only prekeys.

**Fix.** The package has `close`, and its page says to call it. The earlier name stays, because `help` listed it in 1b487a5.

**Cost.** None.

**Test.** `test_short_program_answers_a_request_in_close`.
