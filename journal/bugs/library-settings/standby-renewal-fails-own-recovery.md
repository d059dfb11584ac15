# The repetition of standby preferences failed the same process's recovery

**Found by** the tester of the library's fixes (a model), as a regression of [that repetition](recovery-resets-standby-preferences.md).

**Symptom.** The first `account recover` of a device that had to repeat its preferences failed with `route_conflict`, in 4 of 11 runs.

**Cause.** The command and the process's maintenance pass both signed the next route version.

**Fix.** Moves and recoveries share a lock, and the pass renews the route only if it gets that lock alone. Otherwise the pass after the command signs the preferences.

**Cost.** A move or recovery can wait up to 30 s for a renewal that has started.

**Test.** `library-standby-renewal-fails-own-recovery`, which tries the race ten times.
