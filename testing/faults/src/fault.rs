//! The kinds of faults and their targets.

use std::time::Duration;

/// A fault that lasts from [`inject_fault`](crate::Testbed::inject_fault) to [`remove_fault`](crate::Testbed::remove_fault).
///
/// Faults may overlap on one node. A stopped node starts when the last fault that stops it is removed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Blocks traffic between the targets and all other nodes. Devices still reach every node.
    /// Like the other network faults, it spares the connections between relays and their mirrors.
    Partition,
    /// Blocks only the targets' mirror connections, as sources and as mirrors.
    MirrorPartition,
    /// Blocks only what the targets send to other nodes.
    OutboundPartition,
    /// Blocks traffic between the targets and the directory.
    LookupOutage,
    /// Limits each target's traffic with other relays, in each direction.
    BandwidthLimit {
        /// The limit. Overlapping limits act as links in series.
        bandwidth_mbit_s: f64,
    },
    /// Drops each target's packets above a rate, in both directions together and on all connections.
    /// It needs root, `nft` and a network namespace with only a loopback interface.
    PacketLimit {
        /// The limit.
        packets_per_s: u32,
    },
    /// Sends SIGKILL. Unsynced writes survive.
    ProcessKill,
    /// Sends SIGKILL, withholds the closing of connections and discards unsynced writes.
    PowerLoss,
    /// Sends SIGSTOP, and SIGCONT on removal.
    ProcessPause,
    /// Starts a drain. Removal destroys the process and its storage permanently.
    Decommission,
    /// Steps the wall clock.
    ClockOffset {
        /// The step, which may be negative.
        offset_ms: i64,
    },
    /// Delays every `fsync` and `fdatasync`.
    SlowDisk {
        /// The added delay.
        sync_delay: Duration,
    },
    /// Fails every write with `ENOSPC`. A node that cannot start meanwhile is started on removal.
    DiskFull,
    /// Fails every sync with `EIO`. On removal, a node that stopped itself loses its unsynced writes and is started.
    FsyncFailure,
    /// Sends SIGKILL and flips one bit of stored data.
    BitFlip {
        /// Selects the bit.
        seed: u64,
    },
    /// Sends SIGKILL and empties the data directory.
    DiskErase,
    /// Sends SIGSTOP and copies the data directory, and sends SIGCONT on removal.
    DiskSnapshot {
        /// Distinguishes the snapshots of one node.
        snapshot_id: usize,
    },
    /// Sends SIGKILL and replaces the data directory with a snapshot, which this consumes.
    DiskRollback {
        /// That of an earlier [`Fault::DiskSnapshot`].
        snapshot_id: usize,
    },
    /// Sends SIGKILL and empties the data directory. The node never starts again.
    Destruction,
}

impl Fault {
    /// Returns whether the fault requires [`TestbedSpec::network`](crate::TestbedSpec::network).
    pub fn needs_network(&self) -> bool {
        matches!(
            self,
            Self::Partition
                | Self::MirrorPartition
                | Self::OutboundPartition
                | Self::LookupOutage
                | Self::BandwidthLimit { .. }
                | Self::PacketLimit { .. }
                | Self::PowerLoss
        )
    }

    /// Returns whether the fault requires [`TestbedSpec::preload`](crate::TestbedSpec::preload).
    pub fn needs_preload(&self) -> bool {
        matches!(
            self,
            Self::PowerLoss
                | Self::ClockOffset { .. }
                | Self::SlowDisk { .. }
                | Self::DiskFull
                | Self::FsyncFailure
        )
    }
}

/// The nodes to which a fault applies. A leader is determined when the fault is injected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// All nodes of the relay with this index.
    Relay(usize),
    /// The leader of the relay with this index.
    RelayLeader(usize),
    /// One node, by relay index and node index.
    RelayNode(usize, usize),
    /// All directory nodes.
    Directory,
    /// The leader of the directory.
    DirectoryLeader,
    /// The directory node with this index.
    DirectoryNode(usize),
    /// The node with this index in [`Cluster::nodes`](vireo_cluster::Cluster::nodes).
    Node(usize),
}

/// An injected fault.
#[derive(Debug)]
#[must_use = "the fault stays active until it is passed to `remove_fault`"]
pub struct ActiveFault {
    pub(crate) fault: Fault,
    /// Sorted indices into `Cluster::nodes`.
    pub(crate) node_indices: Vec<usize>,
}
