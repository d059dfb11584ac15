# The small mirror workload could destroy a mirror that a starting relay needed

**Found by.** Two runs of continuous integration on a busy machine.

**Symptom.** After the power loss of relay 2 and its mirror, one of the two never served again.

**Cause.** The driver destroyed relay 4 while a relay that it mirrored was still starting. That start rightly waits for `declare-lost`, and
the documented fault model excludes the case. With starts delayed by 2 to 5 s, 5 of 8 runs showed it.

**Fix.** A destruction waits until the targets of such a fault are ready. A first fix protected only relay 2's mirror, and missed the
mirror's own.

**Cost.** None.

**Test.** `testing/workloads/small/mirrors.toml`.
