# A connected device never left a former home that could not commit

**Found by** an intermittent failure of `revoked_relay_that_keeps_running_…` on an overloaded machine.

**Symptom.** After its account had moved, a device repeated a submit at the revoked home for ever. A device that only listened received nothing.

**Cause.** A revoked or isolated relay does not learn of its takeover, so it sends no redirect. It answers pings, and after 10 s without a commit it refuses requests as `unavailable`, so no timeout ends the connection. A device looks up its route only while it has no login. The test usually passed because its submit came within those 10 s and timed out.

**Fix.** The relay closes its sessions at the second of two consecutive checks, 5 s apart, that find it stalled. That also helps clients of earlier releases. My first test used a hung disk, and passed without the fix.

**Cost.** All devices of a relay reconnect after a stall of 15 to 20 s.

**Test.** `mirrors::takeover::connected_devices_follow_their_account_from_a_relay_that_cannot_commit`.
