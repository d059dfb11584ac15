# O5: `drain --wait` reported no stall while an account was fenced

**Found by.** The operator tester (a model).

**Symptom.** After the directory had lost its quorum, the drain was still `running` 90 s after the last departure.

**Cause.** A fenced account counted as activity at every step.

**Fix.** Only exports and departures count. The opposite error of the same report remains: directly after `discard-entries`, the previous
scan can still give `stalled` for 2 s.

**Cost.** None.

**Test.** The script `operator-drain-wait-never-stalls`.

**Still open.** The script failed in one of three runs after this fix. The cause is not confirmed. An exporting account still counts as activity at every
step, so a destination that keeps restarting an accepted move would hide the stall. Left to try: count only the bytes by which a copy has advanced.
