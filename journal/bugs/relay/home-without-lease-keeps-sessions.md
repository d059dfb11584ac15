# A connected device never left a former home that had no lease

**Found by** the core tester (a model).

**Symptom.** An unmirrored or replicated home was cut off from the directory or revoked, and its account was recovered. A device that had stayed connected received nothing for up to an hour.

**Cause.** A relay [closed its sessions](stalled-relay-keeps-sessions.md) only if it could not commit. One without a lease still commits, and answers pings.

**Fix.** The same check also closes them if the lease is invalid.

**Cost.** All devices of a relay reconnect after 5 to 10 s without a lease.

**Test.** `recovery::connected_device_follows_a_recovery_from_a_home_without_a_lease`.
