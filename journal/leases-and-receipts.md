# Leases, claims and rollback detection

These decisions were made by argument and checked by the tests in `crates/vireo/tests/system/` (`recovery.rs`,
`rollback.rs`, `directory/leases.rs`). The rejected options were not built, and the lease timing is not model-checked.

## When a claim commits

The starting design committed a claim "once the home has acknowledged it or its lease has run out". A home that keeps
renewing and never acknowledges then blocks the account forever, and "a home that will not release" is one of the two
cases that recovery exists for.

| Option | Problem |
|---|---|
| Refuse renewals while a claim is unacknowledged | A steady stream of claims, which any account can send, keeps an honest relay from ever renewing. |
| Commit one lease after the claim | Safe, but a home that vanished a week ago still costs 24 h. |
| **Commit at the end of the last lease granted without the claim** | Chosen. The relay must record a renewal's claims before it uses that lease. |

The end time is on the leader's monotonic clock, so the notice stores it with a random id of that clock and a new leader
falls back to a full lease. Known cost: a directory that elects more often than once a lease never completes a recovery
from a vanished home. Storing wall-clock times would fix that, but would make safety depend on a clock.

Two gaps found while writing it:

- An operator who lowers `lease_duration` and restarts the directory would make the new leader outwait only the short
  lease. The longest outstanding duration is now a row.
- A notice must outlast its commit. Otherwise a home that returns gets a clean renewal and serves the account again.

## Where the boot history lives

The first plan put boot ids and the durable index in the storage layer, for single nodes only, because a replicated relay
"has something to catch up from". That misses three rollbacks: all three disks restored, all three erased and
bootstrapped again, and the single-node backup of a relay that has since grown. The history is now ordinary rows, which
replicate like everything else. It costs one lazy commit a second on a busy relay and none on an idle one.

Two consequences in a group:

- A new boot id for each term would need the directory at each failover. A group keeps one boot id, and followers hold
  their own lease.
- A deposed leader can be shown its successor's receipt, which is outside its history. It therefore commits the evidence
  before it exits, and that commit fails. The same row makes a rollback that only a device detected survive a restart.

## A second copy

With last-writer-wins receipts, an exact copy of an idle relay passes the start-up check and both run. Compare-and-swap
alone lets the copy win, and the original loses what it saved in the second before it notices. The directory now also
refuses a new boot id while the old one's connection is open and renewed within 2.5 s. A restart after SIGKILL does not
wait, because the kernel closes the connection; one after a power loss waits out the 2.5 s, which a reboot exceeds.

## The way back after a rollback

Keeping the relay's key would need an epoch in every route, because the register still names the relay as the home of
accounts that it no longer has, and old receipts held by devices would stop it again. `vireo relay reset` takes a new key
instead and decommissions the old one, which also ends its lease. The protocol gained one directory request and no new state
in the relay.

## A stale copy that the directory accepts

A copy taken during a directory outage contains the directory's receipt, so it starts and stores its own boot there. A
device then exposes it, and the newest data was refused too, for lacking the copy's boot. No copy could serve.

| Option (only the last was built) | Problem |
|---|---|
| The directory restores the receipt that the copy replaced | Devices and peers keep the copy's receipts, and would stop the newest data later. |
| The copy withdraws only if it has committed nothing | Timers and retransmissions commit too, so the outcome would depend on timing. |
| The copy always withdraws | A device that returns after a week would let a week-old store start. |
| **The copy withdraws unless it leads by over 60 indexes, and renewals list withdrawn boots** | Chosen. Writes of the copy are lost, but a reset loses those and all others. |

## The time that devices are told

Devices derive message keys from their home's time, and a relay used to report its wall clock even while it knew that
clock was wrong. A step of 400 days for 1.3 s blocked a flow with a key in the future, and a step of 8 days back made a
new message expire at once.

Reporting the directory's time instead was rejected without being built: a step of that one clock would reach every
device. While the two disagree, a relay reports the last time on which they agreed, advanced by its uptime. If they have
not agreed since it started, it answers `unavailable`.

## A receipt for every commit

Receipts were issued once a second, by a commit of their own. Copying a relay and its mirror, sending a message and starting
the copies therefore lost that message silently: the receipt that came with its verdict was older than its commit.

| Option (only the last was built) | Problem |
|---|---|
| Send the next periodic receipt to everyone who got an output | The crash can come first, and it adds a socket write for each device. |
| Hold outputs until the directory has a receipt | The directory would be on every message's path. |
| An index row in each partition's commit | Partitions number their commits before the queue orders them, so a higher index could survive a lower one. |
| A MAC instead of a signature | Cheaper, but receipts are documented as signed records. |
| **The commit queue starts each group with the index row** | Chosen. About 70 bytes of log and at most one signature for each group, and 110 bytes in each socket write that follows a new group. It removes the periodic commit. |

Two more gaps showed once receipts were exact. A peer with nothing to send never reconnected, so it never presented its
receipt; it now dials for that. A replication group kept one boot id, so after a rollback its index would pass the lost one
within milliseconds; its peers and devices now get an id for each term. A random jump of the index in each term would do that
too, but a stale copy would then leave the directory an index that the newest data lacks, with no boot to withdraw.

The limit on a fork's lead counted seconds through the index, so each second with commits now takes 4,096 indexes. For boots
of earlier releases, that limit is 4,096 times wider until the upgraded relay has committed for a minute.

Not covered: outputs in the milliseconds between a follower's election and the start of its term's history.
