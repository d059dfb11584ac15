# One failed load of the root certificates disconnected a process for good

**Found by.** The clients tester (a model).

**Symptom.** A process that was short of file descriptors at its first handshake got `UnknownIssuer` until it was restarted.

**Cause.** A `LazyLock` kept the empty store.

**Fix.** Only a load without errors is cached.

**Cost.** With a permanently unreadable certificate file, each full handshake loads the roots again.

**Test.** The script `library-failed-root-load-is-permanent`.
