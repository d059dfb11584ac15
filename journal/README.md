# Journal

One note for each design decision: the problem, the options with their numbers, and what failed. A note describes the build of its
time; [docs/](../docs/) describes the current one.

## Whole system: where the time goes

- [The baseline](baseline.md)
- [Capacity and latency of release 1b487a5](capacity.md)
- [What the fixes after 1b487a5 cost](cost-of-fixes.md)
- [Where a message's time goes](data-plane.md)
- [Where the time goes at full size (ae6e30d)](full-size.md)
- [Profile-guided optimization](profile-guided-optimization.md)
- [The large relay's bottleneck](large-relay.md)
- [Whole builds against earlier releases](release-comparisons.md)
- [Runs on many machines](scale.md)

## Testing and measurement

- [Fault injection on real processes](fault-injection.md)
- [The independent history check](history-check.md)
- [The load driver](load-driver.md)
- [CI as a graph of steps](parallel-ci.md)
- [Simulation and model checking](simulation.md)

## Fleets

- [The fleet's agent and controller](fleet-controller.md)
- [One URL, one record, and hops](fleet-record.md)
- [A fleet on separate machines](fleet-size.md)
- [Taking over a fleet (design)](fleet-takeover.md)

## Mirrors and takeover

- [Mirrors: checkpoints and restore](mirror-checkpoints.md)
- [Mirror copy format 3: restore on demand](mirror-copy-format-3.md)
- [Image mirrors](image-mirrors.md)
- [Mirrors under load](mirror-load-tests.md)
- [Partial parts instead of body files](mirror-partial-parts.md)
- [Mirrors: what a start may replace](mirror-start.md)
- [Mirrors stay put](mirror-switches.md)
- [Mirrors: slow mirrors, catch-up and pacing](mirror-transfers.md)
- [What a mirror and an exporter trust](mirror-trust.md)
- [A mirror's writes, memory and quota](mirror-writes.md)
- [Mirrors: the rules](mirrors.md)
- [Takeover](takeover.md)

## Storage and replication

- [Reads that wait for the disk](cold-reads.md)
- [Committing less often](commit-scheduling.md)
- [The replicated commit path and failover](replication-commit-path.md)
- [Failover and capacity with a machine for each node](replication-failover.md)
- [Starting a node with an old or empty disk](replication-startup.md)
- [The cost of a small commit](storage-commit-cost.md)
- [Compaction, sweeps and scans of a large store](storage-compaction.md)
- [Compaction after damage](storage-damage.md)
- [Storage engine, and where message bodies live](storage-engine.md)
- [The log, and what a checkpoint may contain](storage-log.md)
- [The median relay's memory](storage-memory.md)
- [Converting rows in a replicated store](storage-migrations.md)
- [Blob garbage collection with bounded descriptors](storage-open-files.md)
- [Pacing background work](storage-pacing.md)
- [Compact records](storage-records.md)
- [Storage speed, change by change](storage-speed.md)
- [A write-back store](storage-write-back.md)
- [Several syncs in flight](syncs-in-flight.md)
- [Bulk copies: a new Raft node, and a large account](bulk-copies.md)
- [The large relay on a shared disk](large-relay-disk.md)

## Directory and leases

- [Limiting one directory operator](directory-administration.md)
- [The directory's clocks](directory-clocks.md)
- [Deciding while the directory may lack decisions](directory-continuity.md)
- [Repairs without skipping](directory-absent-relays.md)
- [The directory leader's cost](directory-leader-cost.md)
- [Directory repair](directory-repair.md)
- [The directory](directory.md)
- [Leases, claims and rollback detection](leases-and-receipts.md)
- [A device that asked only followers](outdated-descriptors.md)
- [Reboots during a directory outage](reboots-without-the-directory.md)

## Client library

- [Account state across devices and recoveries](account-state.md)
- [The browser package](browser.md)
- [The client's layers](client-layers.md)
- [Client: retries, profile and speed](client.md)
- [Order, statuses and copies of sent messages](conversations.md)
- [Saving a message and its copy, both or neither](early-copies.md)
- [Edits, deletions and disappearing messages](edits-and-deletions.md)
- [Encryption: stale device lists, long gaps and first contact](encryption.md)
- [Ephemeral messages](ephemeral-messages.md)
- [Groups: membership and keys](groups.md)
- [Addresses](addresses.md)
- [Attachments](attachments.md)
- [The speed of the library, the CLI and the Python package](library-speed.md)
- [Read receipts, and what a restored profile may fetch](read-receipts.md)
- [The losses that remain, by the faults that they need](remaining-losses.md)
- [Retries in long outages](retries-in-long-outages.md)
- [Repairing sessions](session-repair.md)
- [One record of an account's settings](settings-record.md)

## Protocol and moves

- [The drain](drain.md)
- [Where a drain sends accounts, and who is told](drain-destinations.md)
- [Suspension, blocks and erasure](erasure.md)
- [Refusing a former home](former-homes.md)
- [Imports from a faulty home](import-checks.md)
- [Bytes on a peer link](link-bytes.md)
- [MAC tags in place of signature checks](mac-tags.md)
- [One upload for many recipients](many-recipients.md)
- [Where the protocol departs from the starting design](protocol.md)
- [A recovery from a silent home moves the account](recovery-from-a-silent-home.md)
- [Signature checks](signature-checks.md)
- [The standby policy](standby-policy.md)

## Relay

- [Background work after a long partition](background-work.md)
- [A minimum interval between batches](batch-interval.md)
- [Collection waits for a batch](collection-batches.md)
- [Damage in the core](damage.md)
- [Fewer row reads for each message](decoded-accounts.md)
- [Device connections](device-connections.md)
- [The packets of devices](device-packets.md)
- [An event loop for each partition](event-loop.md)
- [Accounts take turns in deliveries](fair-deliveries.md)
- [A congested link](link-congestion.md)
- [Even waits in a burst](overload-admission.md)
- [The tail under overload](overload-tail.md)
- [When a delivery is repeated](flow-timeouts.md)
- [Timeouts that follow progress](progress-timeouts.md)
- [One thread for a quiet relay](quiet-relays.md)
- [Reconnect storms](reconnect-storms.md)
- [Windows, overload and memory in the relay's runtime](relay-runtime.md)
- [Repeatable handlers](repeatable-handlers.md)
- [Restart storm](restart-storm.md)
- [Notifications share a write](session-notifications.md)
- [Device connections on slow links](slow-device-links.md)
- [A flow's stored destination](stored-destinations.md)
- [Trimming without bodies, and the pace of timers](trimming.md)

## Bugs

Each file has one bug: its cause, its fix and its test. A label such as `H13` in a title is how other notes refer to it.
The open ones are in the [known issues](../docs/known-issues.md).

| Directory | Subject |
|---|---|
| [directory](bugs/directory/) | Directory nodes, their membership and their clients |
| [directory-repair](bugs/directory-repair/) | The restore of a directory, and its repair |
| [leases-and-clocks](bugs/leases-and-clocks/) | Leases, receipts, rollback detection and clock steps |
| [library](bugs/library/) | Sessions, devices, copies and encryption |
| [library-recovery](bugs/library-recovery/) | Restored profiles, recoveries and archives |
| [library-settings](bugs/library-settings/) | Blocks, standby preferences and closure |
| [mirrors](bugs/mirrors/) | Placement, copies and restores |
| [moves](bugs/moves/) | Moves, drains and recoveries, at the relay |
| [operations](bugs/operations/) | Commands, status and documents for operators |
| [python-and-cli](bugs/python-and-cli/) | The Python package and the command line |
| [relay](bugs/relay/) | Submit, delivery, links, sessions and push |
| [replication](bugs/replication/) | Raft groups |
| [storage](bugs/storage/) | The log and the tables |
| [takeover](bugs/takeover/) | Exports and returns |
| [tests](bugs/tests/) | Tests that failed now and then |
