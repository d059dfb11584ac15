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
