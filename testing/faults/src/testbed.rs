//! A running federation into which faults can be injected.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use vireo_cluster::{Cluster, ClusterSpec, LaunchOptions, Node, find_leader};

use crate::{
    ActiveFault, Fault, NetworkSpec, ResourceLimits, Target,
    disk::preload::{PreloadControl, install_library},
    limits::{CoreAllocator, build_wrapper, confine_process, start_memory_monitor},
    network::Network,
    node_control::NodeControl,
};

/// What [`Testbed::start`] builds.
#[derive(Clone, Debug)]
pub struct TestbedSpec {
    /// The federation.
    pub cluster: ClusterSpec,
    /// Limits by relay index. Relays beyond the end have none.
    pub limits: Vec<ResourceLimits>,
    /// The emulated network. With `None`, nodes connect directly and the proxy costs nothing.
    pub network: Option<NetworkSpec>,
    /// Whether nodes load the library for disk and clock faults, which slows every write.
    pub preload: bool,
}

/// A running federation. Dropping it kills every process that it started.
pub struct Testbed {
    cluster: Cluster,
    /// In the order of `Cluster::nodes`.
    controls: Arc<Vec<NodeControl>>,
    network: Option<Network>,
    unreserved_cpus: Option<String>,
}

impl Testbed {
    /// Creates the federation, starts this machine's nodes and waits until they are ready.
    pub async fn start(mut spec: TestbedSpec) -> Result<Self> {
        spec.cluster.proxied = spec.network.is_some();
        let cluster = Cluster::create(&spec.cluster)?;
        let network = spec
            .network
            .as_ref()
            .map(|network| Network::start(&cluster, &spec.cluster.root_directory, network));
        let mut core_allocator = CoreAllocator::new()?;
        let testbed = Self {
            network: network.transpose()?,
            controls: Arc::new(create_controls(&cluster, &spec, &mut core_allocator)?),
            unreserved_cpus: core_allocator.list_unreserved_cpus(),
            cluster,
        };
        testbed.confine_processes(testbed.network.iter().flat_map(Network::list_process_ids))?;
        start_memory_monitor(Arc::downgrade(&testbed.controls));
        let result = testbed.cluster.start().await;
        // An exceeded memory limit or a failed proxy is the cause of the start-up error, if there is one.
        testbed.check_health().await.and(result)?;
        Ok(testbed)
    }

    /// Returns the federation.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Keeps processes off the cores of the relays whose limit is several cores.
    pub fn confine_processes(&self, process_ids: impl IntoIterator<Item = u32>) -> Result<()> {
        let Some(cpu_list) = &self.unreserved_cpus else { return Ok(()) };
        process_ids.into_iter().try_for_each(|process_id| confine_process(process_id, cpu_list))
    }

    /// Replaces the round trips of [`NetworkSpec`], also for open connections.
    pub fn set_round_trips(
        &self,
        site_round_trips: &[Vec<Duration>],
        client_round_trip: Duration,
    ) -> Result<()> {
        self.get_network()?.set_round_trips(site_round_trips, client_round_trip)
    }

    /// Applies `fault` to all `targets`, which form one side of a partition.
    pub async fn inject_fault(&self, fault: Fault, targets: &[Target]) -> Result<ActiveFault> {
        let active = ActiveFault { fault, node_indices: self.list_node_indices(targets).await? };
        if fault == Fault::Decommission {
            for &target in targets {
                let leader = find_leader(self.resolve_target(target).await?).await?;
                self.controls[self.get_node_index(leader)].start_drain().await?;
            }
        }
        if fault.needs_network() {
            self.get_network()?.change_fault(&active, 1)?;
        }
        try_join_all(
            active.node_indices.iter().map(|&index| self.controls[index].inject_fault(fault)),
        )
        .await?;
        Ok(active)
    }

    /// Runs `operation` until the single node of `target` reaches its sync, rename or removal number
    /// `crash_point`, counted from 1. The node is killed before that, loses its unsynced writes, and
    /// stays down. Returns false if `operation` has ended first.
    pub async fn lose_power_during(
        &self,
        target: Target,
        crash_point: usize,
        operation: impl Future<Output = ()>,
    ) -> Result<bool> {
        let indices = self.list_node_indices(&[target]).await?;
        ensure!(indices.len() == 1, "{target:?} has {} nodes, expected 1", indices.len());
        self.controls[indices[0]].lose_power_during(crash_point, operation).await
    }

    /// Returns the sorted indices in [`Cluster::nodes`] of the nodes that `targets` now denote.
    pub async fn list_node_indices(&self, targets: &[Target]) -> Result<Vec<usize>> {
        let mut node_indices = Vec::new();
        for &target in targets {
            let nodes = self.resolve_target(target).await?;
            ensure!(
                nodes.iter().all(|node| node.is_local),
                "{target:?} has a node on another host"
            );
            node_indices.extend(nodes.iter().map(|node| self.get_node_index(node)));
        }
        node_indices.sort_unstable();
        node_indices.dedup();
        Ok(node_indices)
    }

    /// Ends a fault. A node that it stopped is started, but is not yet ready when this returns.
    pub async fn remove_fault(&self, active: ActiveFault) -> Result<()> {
        if active.fault.needs_network() {
            self.get_network()?.change_fault(&active, -1)?;
        }
        try_join_all(
            active
                .node_indices
                .iter()
                .map(|&index| self.controls[index].remove_fault(active.fault)),
        )
        .await?;
        Ok(())
    }

    /// Fails if a node exceeded its memory limit or exited without a fault that explains it, or if the proxy failed.
    pub async fn check_health(&self) -> Result<()> {
        self.check_proxy()?;
        try_join_all(self.controls.iter().map(NodeControl::check_health)).await?;
        Ok(())
    }

    /// Fails if the proxy of the emulated network failed.
    pub fn check_proxy(&self) -> Result<()> {
        self.network.iter().try_for_each(Network::check_health)
    }

    async fn resolve_target(&self, target: Target) -> Result<&[Arc<Node>]> {
        let describe_error = || format!("{target:?} does not exist");
        let group = match target {
            Target::Relay(index) | Target::RelayLeader(index) | Target::RelayNode(index, _) => {
                &self.cluster.relays().get(index).with_context(describe_error)?.nodes
            }
            Target::Directory | Target::DirectoryLeader | Target::DirectoryNode(_) => {
                self.cluster.directory_nodes()
            }
            Target::Node(index) => {
                std::slice::from_ref(self.cluster.nodes().nth(index).with_context(describe_error)?)
            }
        };
        match target {
            Target::Relay(_) | Target::Directory | Target::Node(_) => Ok(group),
            Target::RelayLeader(_) | Target::DirectoryLeader => {
                find_leader(group).await.map(std::slice::from_ref)
            }
            Target::RelayNode(_, index) | Target::DirectoryNode(index) => {
                group.get(index..=index).with_context(describe_error)
            }
        }
    }

    fn get_node_index(&self, node: &Arc<Node>) -> usize {
        let index = self.cluster.nodes().position(|other| Arc::ptr_eq(node, other));
        index.expect("the node belongs to the cluster")
    }

    fn get_network(&self) -> Result<&Network> {
        self.network.as_ref().context("the operation requires a testbed with an emulated network")
    }
}

/// A follower's CPU time relative to its leader's.
const FOLLOWER_LOAD_FRACTION: f64 = 0.15;

fn create_controls(
    cluster: &Cluster,
    spec: &TestbedSpec,
    core_allocator: &mut CoreAllocator,
) -> Result<Vec<NodeControl>> {
    let library =
        spec.preload.then(|| install_library(&spec.cluster.root_directory)).transpose()?;
    let directory_nodes = cluster.directory_nodes().iter().map(|node| (node, None, false));
    let relays = cluster.relays().iter().enumerate();
    let relay_nodes = relays.flat_map(|(index, relay)| {
        let nodes = relay.nodes.iter().enumerate();
        nodes.map(move |(node_index, node)| (node, spec.limits.get(index), node_index > 0))
    });
    let mirrors = cluster.relays().iter().flat_map(|relay| &relay.standalone_mirrors);
    let mirror_nodes = mirrors.map(|mirror| (&mirror.node, None, false));
    let (mut nodes, mut follower_indices) = (Vec::new(), Vec::new());
    for (node, limits, is_follower) in directory_nodes.chain(relay_nodes).chain(mirror_nodes) {
        let limits = limits.filter(|_| node.is_local).copied().unwrap_or_default();
        let is_follower = is_follower && limits.has_fixed_leader;
        follower_indices.extend(is_follower.then_some(nodes.len()));
        let cpu_list = if is_follower { None } else { core_allocator.allocate_cores(&limits)? };
        nodes.push((node, limits, cpu_list));
    }
    // Followers come last, so that replication does not change the cores of any other node.
    for index in follower_indices {
        let (_, limits, cpu_list) = &mut nodes[index];
        let load_weight = limits.load_weight * FOLLOWER_LOAD_FRACTION;
        *cpu_list = core_allocator.allocate_cores(&ResourceLimits { load_weight, ..*limits })?;
    }
    let local_node_count = nodes.iter().filter(|(node, ..)| node.is_local).count();
    let mut controls = Vec::new();
    for (node, limits, cpu_list) in nodes {
        let cpu_list = cpu_list.or_else(|| core_allocator.list_unreserved_cpus());
        let mut options = LaunchOptions {
            wrapper: build_wrapper(cpu_list, local_node_count),
            environment: Vec::new(),
        };
        let mut preload = None;
        if let Some(library) = library.as_ref().filter(|_| node.is_local) {
            let control =
                PreloadControl::create(&node.data_directory, &node.root_directory.join("faults"))?;
            options.environment = preload.insert(control).build_environment(library);
        }
        node.set_launch_options(options);
        let is_replicated = has_raft_log(cluster, node);
        let relay = cluster
            .relays()
            .iter()
            .find(|relay| relay.nodes.iter().any(|other| Arc::ptr_eq(other, node)));
        controls.push(NodeControl::new(
            node.clone(),
            relay.map(|relay| relay.id),
            is_replicated,
            preload,
            limits.memory_mib,
        ));
    }
    Ok(controls)
}

fn has_raft_log(cluster: &Cluster, node: &Arc<Node>) -> bool {
    let groups = cluster.relays().iter().map(|relay| &relay.nodes).filter(|nodes| nodes.len() > 1);
    groups.flatten().chain(cluster.directory_nodes()).any(|other| Arc::ptr_eq(other, node))
}
