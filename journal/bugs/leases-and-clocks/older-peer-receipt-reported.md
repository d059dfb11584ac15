# A relay gave the directory only a peer's older receipt

**Found by** a model that read the fix of the undetected rollback.

**Cause.** A link keeps the oldest receipt that its peer has not checked, and the last one. It presented both to the peer, but reported only the first to the directory.
After a connection that ended before its first `Pong`, the directory therefore lacked the evidence of the commits on that connection.

**Fix.** It reports both. The directory already keeps the higher index of the current boot. The cost is at most one more request for each lost link.

**Test.** `receipt_is_presented_on_each_connection_until_the_peer_has_checked_it` in `vireo-link`.
