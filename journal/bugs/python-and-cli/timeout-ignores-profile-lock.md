# A18: `--timeout` did not bound the wait for the profile's lock

**Found by.** The library tester (a model), and the tester of public bug reports (a model).

**Symptom.** While another command was suspended in a transaction, a command with `--timeout 2s` still ran after 30 s.

**Cause.** Opening, `enqueue` and closing take the write lock, and ran outside the timeout.

**Fix.** An explicit `--timeout` bounds all three, with a minimum of 5 s so that a short timeout still queues the message. The error names
the lock. The default of 30 s is not applied, because it would cancel each attempt to migrate a large profile; SQLite's 120 s remain. They
also remain for a local write, such as `contact add`, if the other process is suspended just after this one has opened the profile.

**Cost.** None.

**Test.** The scripts `library-timeout-ignored-while-profile-is-locked` and `library-suspended-command-blocks-timeout`.
