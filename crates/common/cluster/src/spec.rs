//! The description of a federation to create.

use std::{path::PathBuf, time::Duration};

/// What [`Cluster::create`](crate::Cluster::create) builds. Start from [`ClusterSpec::new`] and set fields.
#[derive(Clone, Debug)]
pub struct ClusterSpec {
    /// Path of the `vireo` binary.
    pub binary: PathBuf,
    /// Replaces `binary` for the relays and their standalone mirrors.
    pub peer_binary: Option<PathBuf>,
    /// Directory for all configs, keys, logs and data.
    pub root_directory: PathBuf,
    /// Seed of all keys. Equal seeds give the same federation and relay ids.
    pub key_seed: [u8; 32],
    /// Where nodes run.
    pub placement: Placement,
    /// Whether each advertised address differs from its listen address and each node dials from its
    /// own source address. The caller must then forward [`Node::listeners`](crate::Node::listeners).
    pub proxied: bool,
    /// Chooses loopback ports that are likely to be free when the cluster is created again.
    pub has_stable_ports: bool,
    /// The federation's delivery window.
    pub delivery_window: Duration,
    /// The period of a relay's lease.
    pub lease_period: Duration,
    /// Number of directory voters.
    pub directory_voter_count: usize,
    /// Number of directory read replicas, whose node indices follow those of the voters.
    pub directory_read_replica_count: usize,
    /// Host index of each directory node, repeated cyclically.
    pub directory_host_indices: Vec<usize>,
    /// TOML that is merged into the config of each directory node.
    pub directory_config_overrides: toml::Table,
    /// The relays, by index.
    pub relays: Vec<RelaySpec>,
    /// A fleet beside the relays. It is not proxied.
    pub fleet: Option<crate::FleetSpec>,
}

impl ClusterSpec {
    /// Describes three directory voters and `relay_count` single-node relays on loopback, with random keys.
    pub fn new(
        binary: impl Into<PathBuf>,
        root_directory: impl Into<PathBuf>,
        relay_count: usize,
    ) -> Self {
        Self {
            binary: binary.into(),
            peer_binary: None,
            root_directory: root_directory.into(),
            key_seed: rand::random(),
            placement: Placement::Loopback,
            proxied: false,
            has_stable_ports: false,
            delivery_window: Duration::from_hours(7 * 24),
            lease_period: Duration::from_hours(24),
            directory_voter_count: 3,
            directory_read_replica_count: 0,
            directory_host_indices: vec![0],
            directory_config_overrides: toml::Table::new(),
            relays: vec![RelaySpec::default(); relay_count],
            fleet: None,
        }
    }

    /// Makes each relay's own disks its only copy.
    pub fn disable_mirrors(&mut self) {
        for relay in &mut self.relays {
            relay.config_overrides.extend(toml::toml! { mirror.enabled = false });
        }
    }
}

/// One relay of a [`ClusterSpec`].
#[derive(Clone, Debug)]
pub struct RelaySpec {
    /// Number of nodes; 1 is a single-node relay without replication.
    pub replica_count: usize,
    /// Host of the first node. Further nodes run on the following hosts, cyclically.
    pub host_index: usize,
    /// The host of each of the relay's standalone mirrors.
    pub mirror_host_indices: Vec<usize>,
    /// TOML that is merged into the config of each node.
    pub config_overrides: toml::Table,
}

impl Default for RelaySpec {
    fn default() -> Self {
        Self {
            replica_count: 1,
            host_index: 0,
            mirror_host_indices: Vec::new(),
            config_overrides: toml::Table::new(),
        }
    }
}

/// How nodes get their addresses.
#[derive(Clone, Debug)]
pub enum Placement {
    /// All nodes run on this machine, on free loopback ports. Host indices are ignored.
    Loopback,
    /// Nodes run on several machines, each of which creates the cluster from the same specification.
    Hosts {
        /// Name or IPv4 address of each host.
        hosts: Vec<String>,
        /// Index of this machine in `hosts`; `None` if it runs no node.
        local_host_index: Option<usize>,
        /// Each host's ports are assigned consecutively from this one.
        first_port: u16,
    },
}
