# The directory leader's cost

**Problem.** The targets are 100,000 registrations a second on an 8-core leader, and 2 cores for the renewals and feeds of 4,000 relays.
`directory_load` now prints the leader's CPU time. At ae6e30d, in single runs on an overloaded machine:

| Batch size | Leader CPU per registration |
|---|---|
| 1 | 107 µs |
| 4 | 63 to 94 µs |
| 256 | 61 µs |

Ed25519 took about 62% of a profile's samples. A receipt's signature was a sixth of a single registration.

**Changes.** The leader signs each receipt and snapshot once, and reloads descriptors in batches. Relays keep
their route cache in a file: a restart caused 5 lookups in `relay-restart-empties-route-cache`, and now none.

**Not measured.** Load tests were suspended before these changes were built, so they have no measured gain, and neither
requirement is shown. Two runs of ae6e30d with 4,000 idle relays cost the leader 1.35 and 1.59 cores, but are not valid:
the generator reached only 510 and 897 renewals a second, and the runs included each relay's first snapshot download.

**Open.** Every relay reads each descriptor change at the leader, so that cost grows with the federation.

## Later runs

[The results](../docs/performance/directory.md#nodes-with-their-own-cores) have the current figures. Three runs of `51960d01` gave 120,000 to 127,000 registrations a second in batches of 256, and 73,000 to 79,000 in batches of 4.

Batches of 4 stay below 100,000 with a leader that uses 4.2 of its 8 cores, and the cause is not found. Four outstanding requests for each relay raised 77,000 only to 83,000, so it is not latency. A profile on an overloaded machine showed no
dominant thread. The followers and the leader together take 89 µs for a registration instead of 57, so the cost of many small Raft entries is the next suspect. No other design was tried.
