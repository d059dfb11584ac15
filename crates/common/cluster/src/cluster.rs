//! A whole federation: creation, start and stop.

use std::{fs, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{Instant, sleep};
use vireo_protocol::{Digest, FederationInfo, RelayId, SecretKey};
use vireo_storage::remove_restart_records;

use crate::{ClusterSpec, LocalFleet, Metrics, Node, Signal, address::AddressAllocator, config};

/// Long, because hundreds of processes may start at once on a busy machine.
const READY_TIMEOUT: Duration = Duration::from_secs(120);
const LEADER_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const COPIED_BYTES_METRIC: &str = "vireo_mirror_checkpoint_bytes_total";
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// A directory and its relays. Dropping it kills all nodes and removes their restart records.
pub struct Cluster {
    federation: FederationInfo,
    directory_nodes: Vec<Arc<Node>>,
    relays: Vec<Relay>,
    fleet: Option<LocalFleet>,
    /// Holds the port reservations.
    _allocator: AddressAllocator,
}

/// One relay identity and its nodes.
pub struct Relay {
    /// The relay's public key.
    pub id: RelayId,
    /// The relay's secret key.
    pub key: SecretKey,
    /// The client URL of the first node.
    pub url: String,
    /// The client URL of each node.
    pub urls: Vec<String>,
    /// The peer address of each node.
    pub peer_addresses: Vec<String>,
    /// The nodes.
    pub nodes: Vec<Arc<Node>>,
    /// The mirrors in the relay's config.
    pub standalone_mirrors: Vec<StandaloneMirror>,
}

/// A process of `vireo mirror run`.
pub struct StandaloneMirror {
    /// The mirror's public key.
    pub id: RelayId,
    /// The address that its relay dials.
    pub address: String,
    /// The process.
    pub node: Arc<Node>,
}

impl Cluster {
    /// Writes the keys and configs of this machine's nodes, without starting them.
    ///
    /// If `spec.root_directory` holds a cluster of the same specification, its data and ports are kept.
    pub fn create(spec: &ClusterSpec) -> Result<Self> {
        ensure!(spec.directory_voter_count > 0, "directory_voter_count is 0, expected at least 1");
        vireo_transport::raise_open_file_limit()?;
        fs::create_dir_all(&spec.root_directory)
            .with_context(|| format!("cannot create {}", spec.root_directory.display()))?;
        let spec =
            &ClusterSpec { root_directory: spec.root_directory.canonicalize()?, ..spec.clone() };
        let mut allocator = AddressAllocator::new(spec)?;
        let (federation, directory_nodes) = create_directory(spec, &mut allocator)?;
        let relays = (0..spec.relays.len())
            .map(|index| create_relay(spec, index, &federation, &mut allocator));
        let relays = relays.collect::<Result<_>>()?;
        allocator.save_ports()?;
        let fleet =
            spec.fleet.as_ref().map(|fleet| LocalFleet::create(spec, fleet, &federation, None));
        Ok(Self {
            federation,
            directory_nodes,
            relays,
            fleet: fleet.transpose()?,
            _allocator: allocator,
        })
    }

    /// Starts this machine's directory nodes, mirrors, relay nodes and fleet, in this order, and waits until they are ready.
    pub async fn start(&self) -> Result<()> {
        let relay_nodes: Vec<_> = self.relay_nodes().cloned().collect();
        let mirror_nodes: Vec<_> = self.mirror_nodes().cloned().collect();
        for nodes in [&self.directory_nodes, &mirror_nodes, &relay_nodes] {
            let local_nodes: Vec<_> = nodes.iter().filter(|node| node.is_local).collect();
            for node in &local_nodes {
                node.start_async().await?;
            }
            for node in local_nodes {
                tokio::select! {
                    result = node.wait_until_ready(READY_TIMEOUT) => result?,
                    () = wait_until_awaiting_relays(node) => {}
                }
            }
        }
        for node in self.directory_nodes.iter().filter(|node| node.is_local) {
            node.wait_until_ready(READY_TIMEOUT).await?;
        }
        if let Some(fleet) = &self.fleet {
            fleet.start().await?;
            fleet.wait_until_settled().await?;
        }
        Ok(())
    }

    /// Waits until each relay node knows all other relays and, if it uses mirrors, has a complete
    /// copy outside the directory. A federation's only relay may have it on the directory.
    pub async fn wait_until_mirrored(&self) -> Result<()> {
        let other_count = self.relays.len().saturating_sub(1) as f64;
        let is_mirrored = |metrics: &Metrics| {
            let uses_mirrors =
                metrics.samples.iter().any(|(name, _)| name == "vireo_mirror_protected");
            metrics.sum("vireo_known_relays") >= other_count
                && (!uses_mirrors || metrics.sum("vireo_mirror_protected") == 1.0)
                && (other_count == 0.0 || metrics.sum("vireo_mirror_last_resort") == 0.0)
        };
        for node in self.relay_nodes() {
            let (mut copied_bytes, mut progress_time) = (0.0, Instant::now());
            loop {
                match node.fetch_metrics().await {
                    Ok(metrics) if is_mirrored(&metrics) => break,
                    Ok(metrics) if metrics.sum(COPIED_BYTES_METRIC) > copied_bytes => {
                        copied_bytes = metrics.sum(COPIED_BYTES_METRIC);
                        progress_time = Instant::now();
                    }
                    _ => {}
                }
                ensure!(
                    progress_time.elapsed() < READY_TIMEOUT,
                    "{} is not mirrored after {READY_TIMEOUT:?} without progress:\n{}",
                    node.name,
                    node.read_log_tail()
                );
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Stops the relays and then the other nodes with SIGTERM, and kills each node that does not exit in time.
    pub async fn stop(&self) -> Result<()> {
        self.fleet.iter().for_each(LocalFleet::stop);
        let relay_results = join_all(self.relay_nodes().map(|node| stop_node(node))).await;
        let other_nodes = self.directory_nodes.iter().chain(self.mirror_nodes());
        let other_results = join_all(other_nodes.map(|node| stop_node(node))).await;
        relay_results.into_iter().chain(other_results).collect()
    }

    /// Returns the federation's public description.
    pub fn federation(&self) -> &FederationInfo {
        &self.federation
    }

    /// Returns the directory's voters, followed by its read replicas.
    pub fn directory_nodes(&self) -> &[Arc<Node>] {
        &self.directory_nodes
    }

    /// Returns the relays in the order of the specification.
    pub fn relays(&self) -> &[Relay] {
        &self.relays
    }

    /// Returns the fleet, if the specification has one.
    pub fn fleet(&self) -> Option<&LocalFleet> {
        self.fleet.as_ref()
    }

    /// Returns the id and the nodes of each relay, and then of each cell of the fleet.
    pub fn list_homes(&self) -> impl Iterator<Item = (RelayId, &[Arc<Node>])> {
        let cells =
            self.fleet.iter().flat_map(|fleet| &fleet.cells).map(|(id, nodes)| (*id, &nodes[..]));
        self.relays.iter().map(|relay| (relay.id, &relay.nodes[..])).chain(cells)
    }

    /// Returns the directory nodes, then the nodes of each relay, then the standalone mirrors.
    pub fn nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.directory_nodes.iter().chain(self.relay_nodes()).chain(self.mirror_nodes())
    }

    fn mirror_nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.relays.iter().flat_map(|relay| &relay.standalone_mirrors).map(|mirror| &mirror.node)
    }

    fn relay_nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.relays.iter().flat_map(|relay| &relay.nodes)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Signalling all nodes first lets them exit in parallel. `kill_blocking` repeats the signal.
        self.nodes().for_each(|node| drop(node.send_signal(Signal::KILL)));
        self.nodes().for_each(|node| node.kill_blocking());
        let mirrors = self.relays.iter().flat_map(|relay| &relay.standalone_mirrors);
        let ids = self.relays.iter().map(|relay| relay.id).chain(mirrors.map(|mirror| mirror.id));
        let ids = ids.chain([RelayId(self.federation.id.0)]).map(|id| id.to_string());
        let addresses =
            self.nodes().map(|node| node.replication_listener.advertised_address.clone());
        // A record that remains expires by itself.
        ids.chain(addresses).for_each(|owner| drop(remove_restart_records(&format!("-{owner}"))));
    }
}

/// Returns the node of a relay or of the directory that is the leader, waiting for an election if needed.
pub async fn find_leader(nodes: &[Arc<Node>]) -> Result<&Arc<Node>> {
    if let [node] = nodes {
        return Ok(node);
    }
    let deadline = Instant::now() + LEADER_TIMEOUT;
    loop {
        let mut scrapes: FuturesUnordered<_> =
            nodes.iter().map(|node| async move { (node, node.fetch_metrics().await) }).collect();
        while let Some((node, metrics)) = scrapes.next().await {
            if metrics.is_ok_and(|metrics| metrics.sum("vireo_leader") == 1.0) {
                return Ok(node);
            }
        }
        let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
        ensure!(
            Instant::now() < deadline,
            "none of {names:?} is the leader after {LEADER_TIMEOUT:?}"
        );
        sleep(POLL_INTERVAL).await;
    }
}

async fn stop_node(node: &Node) -> Result<()> {
    node.send_signal(Signal::TERM)?;
    node.send_signal(Signal::CONT)?;
    if node.pid().is_some() && node.wait_for_exit(STOP_TIMEOUT).await.is_err() {
        node.kill().await?;
    }
    Ok(())
}

fn create_directory(
    spec: &ClusterSpec,
    allocator: &mut AddressAllocator,
) -> Result<(FederationInfo, Vec<Arc<Node>>)> {
    ensure!(!spec.directory_host_indices.is_empty(), "directory_host_indices is empty");
    let node_count = spec.directory_voter_count + spec.directory_read_replica_count;
    let host_indices = spec.directory_host_indices.iter().cycle().take(node_count);
    let group = host_indices
        .map(|&host_index| allocator.allocate_node(host_index))
        .collect::<Result<Vec<_>>>()?;
    let key = derive_key(spec, "directory");
    let federation = FederationInfo {
        id: key.to_id(),
        delivery_window_ms: spec
            .delivery_window
            .as_millis()
            .try_into()
            .context("delivery_window is too long")?,
        directory_addresses: group
            .iter()
            .map(|addresses| addresses.service.advertised_address.clone())
            .collect(),
    };
    let mut nodes = Vec::new();
    for (index, addresses) in group.iter().enumerate() {
        let node = Node::new(
            &spec.binary,
            &spec.root_directory,
            "directory",
            &index.to_string(),
            addresses,
        );
        config::write_node_files(
            &node,
            &config::build_directory_config(spec, &group, index),
            &key,
            &federation,
            index == 0,
        )?;
        nodes.push(Arc::new(node));
    }
    Ok((federation, nodes))
}

fn create_relay(
    spec: &ClusterSpec,
    relay_index: usize,
    federation: &FederationInfo,
    allocator: &mut AddressAllocator,
) -> Result<Relay> {
    let relay = &spec.relays[relay_index];
    ensure!(
        relay.replica_count > 0,
        "replica_count of relay {relay_index} is 0, expected at least 1"
    );
    let host_indices = relay.host_index..relay.host_index + relay.replica_count;
    let group = host_indices
        .map(|host_index| allocator.allocate_node(host_index))
        .collect::<Result<Vec<_>>>()?;
    let key = derive_key(spec, &format!("relay-{relay_index}"));
    let standalone_mirrors = create_mirrors(spec, relay_index, key.to_id(), federation, allocator)?;
    let (mut nodes, mut peer_addresses) = (Vec::new(), Vec::new());
    for (index, addresses) in group.iter().enumerate() {
        let mut node = Node::new(
            spec.peer_binary.as_ref().unwrap_or(&spec.binary),
            &spec.root_directory,
            "relay",
            &format!("{relay_index}-{index}"),
            addresses,
        );
        let peer_listener = allocator.allocate_listener(relay.host_index + index)?;
        let config =
            config::build_relay_config(relay, &group, index, &peer_listener, &standalone_mirrors);
        config::write_node_files(&node, &config, &key, federation, index == 0 && group.len() > 1)?;
        peer_addresses.push(peer_listener.advertised_address.clone());
        node.listeners.push(peer_listener);
        nodes.push(Arc::new(node));
    }
    let urls: Vec<_> = group.iter().map(config::format_client_url).collect();
    Ok(Relay {
        id: key.to_id(),
        key,
        url: urls[0].clone(),
        urls,
        peer_addresses,
        nodes,
        standalone_mirrors,
    })
}

fn create_mirrors(
    spec: &ClusterSpec,
    relay_index: usize,
    relay_id: RelayId,
    federation: &FederationInfo,
    allocator: &mut AddressAllocator,
) -> Result<Vec<StandaloneMirror>> {
    let mut mirrors = Vec::new();
    for (index, &host_index) in spec.relays[relay_index].mirror_host_indices.iter().enumerate() {
        let addresses = allocator.allocate_node(host_index)?;
        let suffix = format!("{relay_index}-{index}");
        let binary = spec.peer_binary.as_ref().unwrap_or(&spec.binary);
        let node = Node::new(binary, &spec.root_directory, "mirror", &suffix, &addresses);
        let key = derive_key(spec, &node.name);
        let config = config::build_mirror_config(&addresses, relay_id);
        config::write_node_files(&node, &config, &key, federation, false)?;
        let address = addresses.service.advertised_address;
        mirrors.push(StandaloneMirror { id: key.to_id(), address, node: Arc::new(node) });
    }
    Ok(mirrors)
}

/// After a restart of all its nodes, a directory's leader is not ready before the relays have started.
async fn wait_until_awaiting_relays(node: &Node) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if node
            .fetch_metrics()
            .await
            .is_ok_and(|metrics| metrics.sum("vireo_directory_awaiting_relays") > 0.0)
        {
            return;
        }
    }
}

fn derive_key(spec: &ClusterSpec, name: &str) -> SecretKey {
    SecretKey::from_seed(Digest::compute(&[&spec.key_seed, name.as_bytes()]).0)
}
