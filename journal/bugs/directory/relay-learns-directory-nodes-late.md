# A relay learned of replaced directory nodes up to 10 s late

**Found by** CI: `library-connected-device-misses-directory-nodes` failed in 1 of 39 runs.

**Symptom.** A device could not follow a takeover, although it was connected while all nodes of the directory were replaced.

**Cause, from reading.** A relay requested the member list every 10 s, or from a new leader. If that leader is replaced last, and the home is lost a second later, its devices know only removed nodes.

**Fix.** An answer of the leader also triggers that request, at most twice a second.

**Cost.** One or two status requests a second from each relay to the leader.

**Test.** That script, unchanged. It shows the bug only rarely.
