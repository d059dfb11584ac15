//! Network delays and faults.

mod link_table;
mod link_watcher;
pub(crate) mod packet_limit;
mod proxy;
mod proxy_pool;

use std::{path::Path, time::Duration};

use anyhow::{Result, ensure};
use link_table::{Link, LinkTable};
use proxy::{Forward, ProxyConfig};
use proxy_pool::ProxyPool;
pub use proxy_pool::{ProxyPlacement, run_proxy_process};
use vireo_cluster::Cluster;

use crate::{ActiveFault, Fault};

/// The emulated network. Every connection to a node then passes through a proxy.
#[derive(Clone, Debug, Default)]
pub struct NetworkSpec {
    /// Square matrix of round trips between sites, or empty for no delay. Relay `i` and directory
    /// node `i` are in site `i` modulo the site count. A standalone mirror is in its relay's site.
    pub site_round_trips: Vec<Vec<Duration>>,
    /// Round trip between a device and any node.
    pub client_round_trip: Duration,
    /// Whether only mirror connections are delayed until the round trips are next set. Relays then
    /// choose their mirrors by distance, while all other traffic is fast.
    pub delays_only_mirror_links: bool,
    /// Where the proxy runs.
    pub proxy: ProxyPlacement,
}

pub(crate) struct Network {
    table: LinkTable,
    /// The nodes in the order of `Cluster::nodes`, then one entry for all devices.
    endpoints: Vec<Endpoint>,
    proxies: ProxyPool,
}

#[derive(Clone, Copy, PartialEq)]
enum Endpoint {
    Directory { node_index: usize },
    Relay { relay_index: usize },
    Devices,
}

impl Network {
    pub(crate) fn start(
        cluster: &Cluster,
        root_directory: &Path,
        spec: &NetworkSpec,
    ) -> Result<Self> {
        let mut endpoints: Vec<_> = (0..cluster.directory_nodes().len())
            .map(|node_index| Endpoint::Directory { node_index })
            .collect();
        for (relay_index, relay) in cluster.relays().iter().enumerate() {
            endpoints.extend(relay.nodes.iter().map(|_| Endpoint::Relay { relay_index }));
        }
        for (relay_index, relay) in cluster.relays().iter().enumerate() {
            endpoints
                .extend(relay.standalone_mirrors.iter().map(|_| Endpoint::Relay { relay_index }));
        }
        endpoints.push(Endpoint::Devices);

        let mut config = ProxyConfig {
            link_table_path: root_directory.join("link-table"),
            source_addresses: Vec::new(),
            forwards: Vec::new(),
        };
        for (node_index, node) in cluster.nodes().enumerate() {
            config.source_addresses.extend(node.source_address);
            for listener in &node.listeners {
                let proxy_address = listener.advertised_address.parse()?;
                config.forwards.push(Forward {
                    node_index,
                    proxy_address,
                    node_address: listener.listen_address,
                    has_tls: true,
                });
            }
        }
        let table = LinkTable::create(&config.link_table_path, endpoints.len())?;
        let network = Self { table, endpoints, proxies: ProxyPool::start(&spec.proxy, &config)? };
        for (link, source, destination) in network.list_links() {
            if matches!((source, destination), (Endpoint::Relay { .. }, Endpoint::Relay { .. }))
                && source != destination
                && !link.is_mirror
            {
                network.table.set_metered(link);
            }
        }
        network.set_round_trips(&spec.site_round_trips, spec.client_round_trip)?;
        if spec.delays_only_mirror_links {
            for (link, ..) in network.list_links().filter(|(link, ..)| !link.is_mirror) {
                network.table.set_delay(link, Duration::ZERO);
            }
        }
        Ok(network)
    }

    pub(crate) fn set_round_trips(
        &self,
        site_round_trips: &[Vec<Duration>],
        client_round_trip: Duration,
    ) -> Result<()> {
        let site_count = site_round_trips.len();
        ensure!(
            site_round_trips.iter().all(|row| row.len() == site_count),
            "site_round_trips must have {site_count} columns in each row"
        );
        let get_site = |endpoint| match endpoint {
            Endpoint::Directory { node_index: index } | Endpoint::Relay { relay_index: index } => {
                Some(index % site_count.max(1))
            }
            Endpoint::Devices => None,
        };
        for (link, source, destination) in self.list_links() {
            let round_trip = match get_site(source).zip(get_site(destination)) {
                Some((row, column)) => {
                    site_round_trips.get(row).map_or(Duration::ZERO, |row| row[column])
                }
                None => client_round_trip,
            };
            self.table.set_delay(link, round_trip / 2);
        }
        Ok(())
    }

    /// Adds (`sign` = 1) or removes (`sign` = -1) the network effects of a fault.
    pub(crate) fn change_fault(&self, active: &ActiveFault, sign: i64) -> Result<()> {
        if let Fault::BandwidthLimit { bandwidth_mbit_s } = active.fault {
            ensure!(
                bandwidth_mbit_s >= 0.001,
                "bandwidth_mbit_s is {bandwidth_mbit_s}, expected at least 0.001"
            );
            let byte_time_ps = (8e6 / bandwidth_mbit_s) as i64;
            active
                .node_indices
                .iter()
                .for_each(|&index| self.table.add_byte_time(index, sign * byte_time_ps));
            return Ok(());
        }
        if let Fault::PacketLimit { .. } = active.fault {
            // Each node's control sets it. It needs the network only for the nodes' source addresses.
            return Ok(());
        }
        let is_target = |index| active.node_indices.binary_search(&index).is_ok();
        for (link, _, destination) in self
            .list_links()
            .filter(|(link, ..)| is_target(link.source) && !is_target(link.destination))
        {
            let is_blocked = match active.fault {
                Fault::PowerLoss => true,
                Fault::MirrorPartition => link.is_mirror,
                _ if link.is_mirror => false,
                Fault::LookupOutage => matches!(destination, Endpoint::Directory { .. }),
                _ => destination != Endpoint::Devices,
            };
            if is_blocked {
                self.table.add_block_count(link, sign);
                if active.fault != Fault::OutboundPartition {
                    self.table.add_block_count(link.reverse(), sign);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn check_health(&self) -> Result<()> {
        self.proxies.check_health()
    }

    pub(crate) fn list_process_ids(&self) -> Vec<u32> {
        self.proxies.list_process_ids()
    }

    fn list_links(&self) -> impl Iterator<Item = (Link, Endpoint, Endpoint)> {
        let count = self.endpoints.len();
        let links = (0..count).flat_map(move |source| {
            (0..2 * count).map(move |index| Link {
                source,
                destination: index / 2,
                is_mirror: index % 2 == 1,
            })
        });
        links.map(|link| (link, self.endpoints[link.source], self.endpoints[link.destination]))
    }
}
