# `doctor` passed on a relay without a quorum

**Found by** the operator tester (a model).

**Symptom.** With two of three nodes paused, `admin doctor` printed `OK replication voters: 3` and exited with 0.

**Cause.** It checked only the number of voters and the followers that a leader misses.

**Fix.** It applies the readiness check of `/readyz` first. It also no longer advises a firewall change if a directory node has answered.

**Cost.** `doctor` fails during an election.

**Not changed.** The same tester noted that a directory which waits for its relays after a restart answers `/readyz` with 200. Only the relays' requests end that wait,
so a deployment that starts or routes them once the directory is ready would never leave it. The reference now says so.

**Test.** `group_without_a_quorum_is_an_error`.
