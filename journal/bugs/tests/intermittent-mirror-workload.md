# The small mirror workload could destroy a mirror that a starting relay needed

**Found by.** Two runs of continuous integration on a busy machine.

**Symptom.** After the power loss of relay 2 and its mirror, one of the two never served again.

**Cause.** The driver destroyed relay 4 while a relay that it mirrored was still starting. With starts delayed by 2 to 5 s, 5 of 8 runs showed it.

The workload was wrong to expect that start without an operator. After a power loss, a relay cannot tell its disk from a snapshot of a moment earlier, nor a destroyed mirror from one that
is cut off and holds later confirmed commits. Starting would lose those, so it waits for `declare-lost`.

**Fix.** The driver runs `declare-lost` for a start that names a destroyed mirror. The faults keep their original schedule, and the checker still requires every saved message.

An earlier change postponed the destruction until the starts had ended. That removed the case from the test, and is undone.

**Cost.** None.

**Test.** `testing/workloads/small/mirrors.toml`.
