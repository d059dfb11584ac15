# The small mirror workload could destroy a mirror that a starting relay needed

**Found by.** A run of continuous integration on a busy machine.

**Symptom.** After the power loss of relay 2 and its mirror, that relay never served again.

**Cause.** Inferred, because the nodes' logs were gone and six more runs passed. The driver postponed the destruction of relay 4 only until
both processes had been started. If relay 4 was the mirror and became ready first, it was destroyed before relay 2 had asked it. That start
rightly waits for `declare-lost`, and the documented fault model excludes the case.

**Fix.** The destruction also waits until both nodes are ready.

**Cost.** None.

**Test.** `testing/workloads/small/mirrors.toml`.
