# A recovery can undo a revocation

**Found by** a reader of the project's records (a model). It is not fixed: `library-recovery-undoes-revocation` shows it.

**Cause.** If the old home is lost, a recovery signs the list that its profile has. A revocation by another device is then only in that device's profile and in those of some senders.
That device repeats it at its next login.

**Design, not built.** The directory could store each account's newest list with a revocation, as it stores closures, and a recovery could merge it. Unlike a closure, that lets any account cause
any number of Raft commits, so it needs a rate limit at the directory. A revocation during a directory outage or a pending claim would still be undone.
