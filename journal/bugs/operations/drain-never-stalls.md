# O5: `drain --wait` reported no stall during a directory outage

**Found by.** The operator tester (a model).

**Symptom.** After the directory had lost its quorum, the drain was still `running` 90 s after the last departure.

**Cause.** Each account that was fenced or being exported counted as activity at every step.

**Fix.** A first fix excluded only fenced accounts, and the script still failed in one of three runs: an account whose rows have all been
sent stays `exporting` while it waits for the directory or for a stalled destination. Now only a departure counts, or a copy of several
chunks whose destination has asked for one in the last 12 s. Directly after `discard-entries`, the previous scan can still give `stalled`
for 2 s.

**Cost.** A link on which one chunk takes about a minute is reported as a stall. The drain continues.

**Test.** The script `move-drain-wait-never-stalls`.

The tester of this fix (a model) showed that a destination without room fetches the first chunk after each offer. That chunk no longer counts
(`move-drain-to-small-relay-never-stalls`).
