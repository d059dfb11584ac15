# A leader whose public link had failed kept its leadership

**Found by** the core tester (a model), with replication on a private network. A relay saved nothing, or no move completed, while every node was ready.

**Cause.** Raft sees only the replication link, and no impairment covered the other one.

**Fix.** A relay node is impaired while its renewals fail, and a directory node after 10 s without a request from a relay. A fault that all nodes share moves nothing.
My first version counted renewals at the directory, and failed: relays only probe a follower, and never renew there.

**Cost.** The end of a directory outage can cause one needless transfer. A leader that only devices cannot reach still keeps its leadership.

**Tests.** `replication-unreachable-relay-leader-keeps-leadership` and `directory-unreachable-leader-keeps-leadership`.
