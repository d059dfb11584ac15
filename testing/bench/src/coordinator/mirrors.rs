//! Finds the current mirrors of relays, and keeps faults from deleting both copies of a relay's data.
//!
//! A node index is an index in [`Cluster::nodes`].

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::{RwLock, RwLockReadGuard};
use tokio::time::{Instant, sleep};
use vireo_cluster::{Cluster, Node};
use vireo_protocol::mirror::MirrorKind;

use crate::workload::{Fault, Workload};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const IMAGE_TIMEOUT: Duration = Duration::from_mins(10);

/// Waits until each relay with standalone mirrors has an image on its image mirror.
pub async fn wait_for_images(cluster: &Cluster) -> Result<()> {
    for relay in cluster.relays().iter().filter(|relay| !relay.standalone_mirrors.is_empty()) {
        let (node, deadline) = (&relay.nodes[0], Instant::now() + IMAGE_TIMEOUT);
        while node.fetch_metrics().await?.sum("vireo_mirror_image_ready") == 0.0 {
            ensure!(
                Instant::now() < deadline,
                "{} has no image after {IMAGE_TIMEOUT:?}; its store must exceed mirror.large_store_mib",
                node.name
            );
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// The mirrors of all relays of a run.
pub struct MirrorTracker<'a> {
    nodes: Vec<&'a Arc<Node>>,
    /// By relay, the index of its node if it uses mirrors.
    source_indices: Vec<Option<usize>>,
    /// By node, its roles in the existing [`DataLoss`] values.
    roles: Mutex<Vec<LossRoles>>,
    /// By node, a lock that each fault shares from the choice of that node until its end.
    target_locks: Vec<RwLock<()>>,
    destroyed_addresses: Mutex<Vec<String>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct LossRoles {
    /// How many faults have deleted the node's data.
    deletion_count: isize,
    /// For how many relays the node holds the only copy.
    last_copy_count: isize,
}

/// While this exists, no other fault deletes the data from which its nodes are restored.
pub struct DataLoss<'a> {
    tracker: &'a MirrorTracker<'a>,
    node_indices: &'a [usize],
    mirror_indices: Vec<usize>,
}

/// The field `mirror` of `vireo admin status`.
#[derive(Deserialize)]
struct SourceStatus {
    state: String,
    wait_reason: Option<String>,
    mirrors: Vec<MirrorStatus>,
}

#[derive(Deserialize)]
struct MirrorStatus {
    kind: MirrorKind,
    address: String,
}

impl<'a> MirrorTracker<'a> {
    /// Tracks the relays of `cluster`, which runs `workload`.
    pub fn new(workload: &Workload, cluster: &'a Cluster) -> Self {
        let nodes = Vec::from_iter(cluster.nodes());
        let source_indices = cluster.relays().iter().enumerate().map(|(index, relay)| {
            let node_index = nodes.iter().position(|node| Arc::ptr_eq(node, &relay.nodes[0]));
            node_index.filter(|_| workload.get_mirror_count(index) > 0)
        });
        let roles = Mutex::new(vec![LossRoles::default(); nodes.len()]);
        let target_locks = nodes.iter().map(|_| RwLock::new(())).collect();
        Self {
            source_indices: source_indices.collect(),
            roles,
            target_locks,
            nodes,
            destroyed_addresses: Mutex::default(),
        }
    }

    /// Waits until `relay` reports its mirrors, and returns the nodes of those that `fault` targets.
    pub async fn find_mirrors(&self, relay: usize, fault: &Fault) -> Result<Vec<usize>> {
        let source_index =
            self.source_indices[relay].with_context(|| format!("relay {relay} uses no mirror"))?;
        // Relays use the directory only briefly, and deleting those copies could cost it its majority.
        let is_target = |mirror: &MirrorStatus| {
            mirror.kind != MirrorKind::Directory || !fault.kind.deletes_data()
        };
        loop {
            if let Some(status) = self.fetch_status(source_index).await
                && !status.mirrors.is_empty()
                && status.mirrors.iter().all(is_target)
            {
                let nodes = self.list_mirror_nodes(&status);
                let Some(index) = fault.node_index else { return Ok(nodes) };
                ensure!(
                    index < nodes.len(),
                    "node_index is {index}, but relay {relay} has {} mirrors",
                    nodes.len()
                );
                return Ok(vec![nodes[index]]);
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Postpones the destruction of `node_indices` until the result is dropped.
    pub async fn lock_targets(&self, node_indices: &[usize]) -> Vec<RwLockReadGuard<'_, ()>> {
        join_all(node_indices.iter().map(|&index| self.target_locks[index].read())).await
    }

    /// Records that `node_indices` will never return.
    pub fn record_destruction(&self, node_indices: &[usize]) {
        let listeners = node_indices.iter().flat_map(|&index| &self.nodes[index].listeners);
        let addresses = listeners.map(|listener| listener.advertised_address.clone());
        self.destroyed_addresses.lock().extend(addresses);
    }

    /// Acts as the operator of `node_indices` until each has started after a crash: a start that names
    /// a destroyed mirror gets `admin mirror declare-lost`.
    pub async fn declare_destroyed_mirrors(&self, node_indices: &[usize]) {
        let supervise_start = async |&index: &usize| {
            while !self.nodes[index].is_ready().await {
                let reason = self.fetch_status(index).await.and_then(|status| status.wait_reason);
                if reason.is_some_and(|reason| self.names_destroyed_mirror(&reason)) {
                    // A refusal is repeated, and leaves the run incomplete if it lasts.
                    let arguments = ["mirror", "declare-lost", "--yes"];
                    let _ = self.nodes[index].run_admin_command(&arguments).await;
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        join_all(node_indices.iter().map(supervise_start)).await;
    }

    fn names_destroyed_mirror(&self, wait_reason: &str) -> bool {
        let is_named = |address: &String| wait_reason.contains(&format!(" {address} ("));
        wait_reason.contains("declare-lost") && self.destroyed_addresses.lock().iter().any(is_named)
    }

    /// Waits until the mirrored data on `node_indices` has a complete copy on other nodes and, if
    /// the loss `is_permanent`, until no other fault needs those nodes.
    pub async fn wait_for_other_copies<'b>(
        &'b self,
        node_indices: &'b [usize],
        is_permanent: bool,
    ) -> DataLoss<'b> {
        let is_locked =
            |&index: &usize| is_permanent && self.target_locks[index].try_write().is_err();
        loop {
            if let Some(mirror_indices) = self.find_other_copies(node_indices).await
                && self.can_lose_data(node_indices, &mirror_indices)
                && !node_indices.iter().any(is_locked)
            {
                let loss = DataLoss { tracker: self, node_indices, mirror_indices };
                loss.change_roles(1);
                return loss;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the mirrors of the relays on `node_indices`, if all are complete and on other nodes.
    async fn find_other_copies(&self, node_indices: &[usize]) -> Option<Vec<usize>> {
        let sources =
            node_indices.iter().filter(|&&index| self.source_indices.contains(&Some(index)));
        let statuses = join_all(sources.map(|&index| self.fetch_status(index))).await;
        let list_copies = |status: Option<SourceStatus>| {
            Some(self.list_mirror_nodes(&status.filter(|status| status.state == "protected")?))
        };
        let mirror_indices =
            statuses.into_iter().map(list_copies).collect::<Option<Vec<_>>>()?.concat();
        // Any one of several mirrors may be the only one that has synced the latest commits.
        mirror_indices.iter().all(|index| !node_indices.contains(index)).then_some(mirror_indices)
    }

    fn can_lose_data(&self, node_indices: &[usize], mirror_indices: &[usize]) -> bool {
        let roles = self.roles.lock();
        // A relay may not have noticed yet that its mirror has lost the copy.
        node_indices.iter().all(|&index| roles[index] == LossRoles::default())
            && mirror_indices.iter().all(|&index| roles[index].deletion_count == 0)
    }

    /// Returns `None` if the relay is not running.
    async fn fetch_status(&self, node_index: usize) -> Option<SourceStatus> {
        let lines = self.nodes[node_index].run_admin_command(&["status"]).await.ok()?;
        SourceStatus::deserialize(&lines.first()?["mirror"]).ok()
    }

    fn list_mirror_nodes(&self, status: &SourceStatus) -> Vec<usize> {
        let find_node = |mirror: &MirrorStatus| {
            self.nodes.iter().position(|node| {
                node.listeners.iter().any(|listener| listener.advertised_address == mirror.address)
            })
        };
        status.mirrors.iter().filter_map(find_node).collect()
    }
}

impl DataLoss<'_> {
    /// Waits until the nodes, which were started after the loss, are ready.
    pub async fn wait_until_restored(&self) {
        for &index in self.node_indices {
            while !self.tracker.nodes[index].is_ready().await {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    fn change_roles(&self, delta: isize) {
        let mut roles = self.tracker.roles.lock();
        self.node_indices.iter().for_each(|&index| roles[index].deletion_count += delta);
        self.mirror_indices.iter().for_each(|&index| roles[index].last_copy_count += delta);
    }
}

impl Drop for DataLoss<'_> {
    fn drop(&mut self) {
        self.change_roles(-1);
    }
}
