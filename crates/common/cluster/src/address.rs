//! Assignment of addresses to nodes.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};

use crate::{ClusterSpec, Placement, PortReservation};

/// One listening socket of a node.
#[derive(Clone, Debug)]
pub struct Listener {
    /// The address that the node binds.
    pub listen_address: SocketAddr,
    /// The `host:port` that others dial.
    pub advertised_address: String,
}

/// The addresses of one node.
pub(crate) struct NodeAddresses {
    pub(crate) is_local: bool,
    pub(crate) source: Option<IpAddr>,
    pub(crate) metrics: Listener,
    /// The client API of a relay, or the service of a directory node.
    pub(crate) service: Listener,
    pub(crate) replication: Listener,
}

pub(crate) struct AddressAllocator {
    placement: Placement,
    proxied: bool,
    has_stable_ports: bool,
    node_count: u32,
    port_counts: Vec<u16>,
    reservations: Vec<PortReservation>,
    ports_path: PathBuf,
    /// The loopback ports of an earlier run, which Raft memberships and client profiles refer to.
    saved_ports: Vec<u16>,
}

impl AddressAllocator {
    pub(crate) fn new(spec: &ClusterSpec) -> Result<Self> {
        let mut port_counts = Vec::new();
        if let Placement::Hosts { hosts, .. } = &spec.placement {
            ensure!(!hosts.is_empty(), "placement.hosts is empty");
            ensure!(!spec.proxied, "proxied addresses require the loopback placement");
            port_counts.resize(hosts.len(), 0);
        }
        let ports_path = spec.root_directory.join("ports.json");
        let saved_ports = match ports_path.exists() {
            true => serde_json::from_slice(&fs::read(&ports_path)?)
                .with_context(|| format!("{} is invalid", ports_path.display()))?,
            false => Vec::new(),
        };
        Ok(Self {
            ports_path,
            saved_ports,
            placement: spec.placement.clone(),
            proxied: spec.proxied,
            has_stable_ports: spec.has_stable_ports,
            node_count: 0,
            port_counts,
            reservations: Vec::new(),
        })
    }

    pub(crate) fn allocate_node(&mut self, host_index: usize) -> Result<NodeAddresses> {
        self.node_count += 1;
        let source = Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 0).to_bits() + self.node_count);
        Ok(NodeAddresses {
            is_local: match &self.placement {
                Placement::Loopback => true,
                Placement::Hosts { hosts, local_host_index, .. } => {
                    *local_host_index == Some(host_index % hosts.len())
                }
            },
            source: self.proxied.then_some(source.into()),
            metrics: self.allocate_direct_listener(host_index)?,
            service: self.allocate_listener(host_index)?,
            replication: self.allocate_listener(host_index)?,
        })
    }

    pub(crate) fn allocate_listener(&mut self, host_index: usize) -> Result<Listener> {
        let mut listener = self.allocate_direct_listener(host_index)?;
        if self.proxied {
            listener.advertised_address =
                self.allocate_direct_listener(host_index)?.advertised_address;
        }
        Ok(listener)
    }

    pub(crate) fn save_ports(&self) -> Result<()> {
        let ports: Vec<_> =
            self.reservations.iter().map(|reservation| reservation.address().port()).collect();
        crate::replace_file(&self.ports_path, serde_json::to_vec(&ports)?)
    }

    fn allocate_direct_listener(&mut self, host_index: usize) -> Result<Listener> {
        match &self.placement {
            Placement::Loopback => {
                let port = self.saved_ports.get(self.reservations.len()).copied().unwrap_or(0);
                let reservation = if port == 0 && self.has_stable_ports {
                    PortReservation::bind_stable()
                } else {
                    PortReservation::bind(port)
                };
                let reservation =
                    reservation.with_context(|| format!("cannot reserve loopback port {port}"))?;
                let address = reservation.address();
                self.reservations.push(reservation);
                Ok(Listener { listen_address: address, advertised_address: address.to_string() })
            }
            Placement::Hosts { hosts, first_port, .. } => {
                let (host, port_count) = (
                    &hosts[host_index % hosts.len()],
                    &mut self.port_counts[host_index % hosts.len()],
                );
                let port = first_port.checked_add(*port_count).with_context(|| {
                    format!("host {host} has no port left above first_port={first_port}")
                })?;
                *port_count += 1;
                Ok(Listener {
                    listen_address: (Ipv4Addr::UNSPECIFIED, port).into(),
                    advertised_address: format!("{host}:{port}"),
                })
            }
        }
    }
}
