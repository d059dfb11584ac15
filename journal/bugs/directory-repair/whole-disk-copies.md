# Copies of the directory's disks decided from old data

## Symptom

Readers of the issues and records (models) listed it. In `directory-copies-decide-from-old-data`, no relay reached the copies within 3 s, and
`directory relays` listed a revoked relay as admitted.

## Cause

To the nodes, such copies are identical to current disks after a power loss. Only a relay's receipt tells them apart, and the wait for one was a timeout.

## Fix

The store records which relays are renewing. After a start of all nodes, the leader records a decision and waits for a majority of them. Two starts
from the same disks therefore share a relay. A node that has followed a confirmed leader needs no check when it is elected, so a failover does not depend on relays.
By reasoning, the same check covers a first node that serves alone from an old disk.

| Rejected | Why |
|---|---|
| Wait for every relay | With 400 relays, nearly every restart of all nodes would need the operator. |
| Count the 3 s from the first relay's contact | The revoked relay, or one with old evidence, can be that contact. |
| Half of the relays | It would spare a federation of two, but two starts could then have no relay in common. |
| A majority of all admitted relays | Relays that are gone for good would count for ever. |

The tester of this fix (a model) found two faults. An erased relay got the old disks' own receipt, and then counted by presenting it. And after an upgrade,
long-dead relays were witnesses, while those of 3adfe4f could never count. Now no first receipt is issued during the check, and the stored silence
of mirrored relays stands in for the missing record. The same tester showed that a quick rolling restart began a check, because a follower
polled for the confirmation. It now reads that when it is elected (`rolling_restart_needs_no_relay`).

Cost: if half of the relays are lost while the whole directory is down, it waits for `repair --confirm-current`. Two reproductions did that in their set-up.
One now confirms, and the other starts its relays together.

Still open: snapshots of running machines, if a majority of the relays loses contact before the next decision. Closing that needs a majority of
the relays for every decision, which would prevent a takeover in a federation of two. Waiting for every relay instead was rejected above.
`snapshot_is_detected_although_most_relays_have_missed_the_later_decisions` is expected to fail.

## Tests

`directory::repair::start_of_all_nodes_waits_for_a_majority_of_the_relays_or_the_operator`, a unit test of the majority, and the simulator's conditions
`WaitForMajority` and `RecordStart`. The other parts of this bug are in [journal/bugs/directory-repair/skipped-relays.md](skipped-relays.md).

Status: not reached
