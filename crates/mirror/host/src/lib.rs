//! A mirror: appends, syncs, seals and returns the encrypted data of other relays.
//!
//! Relays, directory nodes and [`standalone`] mirrors all run a [`MirrorHost`]. It has its own
//! thread and files, so it works while its node is starting, restoring or overloaded, and a failure
//! of its files restarts only the mirror.

mod admission;
mod bandwidth;
mod block_file;
mod config;
mod connection;
mod data_files;
mod direct;
mod directory_addresses;
mod disk;
mod headroom;
mod maintenance;
mod quota;
mod reboots;
mod service;
pub mod standalone;
mod takeover;
mod transfer;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use vireo_directory_client::DirectoryClient;
use vireo_metrics::{Registry, register_counter_fn, register_gauge_fn};
use vireo_protocol::mirror::MirrorKind;
use vireo_protocol::{RelayId, SecretKey};
use vireo_transport::Accepted;

pub use crate::config::HostConfig;
pub use directory_addresses::track_directory_addresses;

/// A running mirror. Dropping it closes its connections and files.
pub struct MirrorHost {
    shared: Arc<Shared>,
    /// `None` only while it is dropped.
    thread: Option<(mpsc::Sender<Accepted>, JoinHandle<()>)>,
}

/// What a [`MirrorHost`] needs from its node.
pub struct HostOptions {
    /// The node's data directory. The mirror uses its subdirectory `mirror`.
    pub data_directory: PathBuf,
    /// The node's key, which encrypts the mirror's metadata.
    pub key: SecretKey,
    /// The type of the node, which selects the default limits.
    pub kind: MirrorKind,
    /// The configured limits.
    pub config: HostConfig,
    /// Reported to relays, which avoid their own failure domain.
    pub failure_domain: Option<String>,
    /// Tells which relays are admitted, and which segments are still listed.
    pub directory: DirectoryClient,
    /// Returns whether an admitted relay may use this mirror.
    pub is_allowed: Box<dyn Fn(RelayId) -> bool + Send + Sync>,
}

/// What a node stores for other relays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    /// The number of mirrored relays.
    pub relay_count: usize,
    /// The size of their data.
    pub stored_bytes: u64,
    /// The size that their data may reach, given the free disk space.
    pub quota_bytes: u64,
    /// Syncs of commits since the process started.
    pub sync_count: u64,
    /// Damaged files found since the process started.
    pub damage_count: u64,
    /// Why the mirror is not running, if it is not.
    pub error: Option<String>,
}

struct Shared {
    options: HostOptions,
    /// The node's runtime, which owns the directory client's connections.
    runtime: tokio::runtime::Handle,
    status: Mutex<HostStatus>,
    node_needs: Mutex<NodeNeeds>,
}

/// How a node's own state limits its mirror.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeNeeds {
    /// Free disk space that the node needs for itself.
    pub reserved_bytes: u64,
    /// What the node's restore has yet to write, besides `reserved_bytes`.
    pub missing_bytes: u64,
    /// The node is about to close, so relays should move to other mirrors.
    pub is_closing: bool,
}

impl MirrorHost {
    /// Starts the mirror's thread. Call it within a Tokio runtime.
    pub fn start(options: HostOptions) -> io::Result<Self> {
        let error = Some("the mirror is starting".to_owned());
        let shared = Arc::new(Shared {
            options,
            runtime: tokio::runtime::Handle::current(),
            status: Mutex::new(HostStatus { error, ..HostStatus::default() }),
            node_needs: Mutex::default(),
        });
        let (sender, connections) = mpsc::channel(MAX_QUEUED_CONNECTION_COUNT);
        let thread = std::thread::Builder::new().name("mirror-host".to_owned()).spawn({
            let shared = shared.clone();
            move || service::run_host(&shared, connections)
        })?;
        Ok(Self { shared, thread: Some((sender, thread)) })
    }

    /// Serves a connection of the mirror protocol, or closes it if too many are waiting.
    pub fn accept_connection(&self, accepted: Accepted) {
        if let Some((sender, _)) = &self.thread {
            let _ = sender.try_send(accepted);
        }
    }

    /// Returns the status, which is up to a second old.
    pub fn get_status(&self) -> HostStatus {
        self.shared.status.lock().clone()
    }

    /// Tells the mirror what its node needs.
    pub fn set_node_needs(&self, needs: NodeNeeds) {
        *self.shared.node_needs.lock() = needs;
    }

    /// Adds the `mirror_host_` metrics to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("mirror_host");
        let sample = |get_value: fn(&HostStatus) -> u64| {
            let shared = self.shared.clone();
            move || get_value(&shared.status.lock()) as f64
        };
        let help = "Whether this node's mirror is running";
        register_gauge_fn(registry, "up", help, sample(|status| status.error.is_none().into()));
        let help = "Relays whose data this node stores";
        register_gauge_fn(registry, "relays", help, sample(|status| status.relay_count as u64));
        let help = "Size of the mirrored relays' data";
        register_gauge_fn(registry, "stored_bytes", help, sample(|status| status.stored_bytes));
        let help = "Size that the mirrored relays' data may reach";
        register_gauge_fn(registry, "quota_bytes", help, sample(|status| status.quota_bytes));
        let help = "Syncs of the mirrored relays' commits";
        register_counter_fn(registry, "syncs", help, sample(|status| status.sync_count));
        let help = "Files in which a check found changed or missing bytes";
        register_counter_fn(registry, "damaged_files", help, sample(|status| status.damage_count));
    }
}

impl Drop for MirrorHost {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            // The panic hook has reported a panic.
            let _ = thread.join();
        }
    }
}

const MAX_QUEUED_CONNECTION_COUNT: usize = 1024;
