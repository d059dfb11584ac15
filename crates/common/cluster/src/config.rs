//! Generation of node configs.

use std::fs;

use anyhow::Result;
use humantime::format_duration;
use toml::{Table, Value, toml};
use vireo_protocol::{FederationInfo, RelayId, SecretKey};
use vireo_replication::{Bootstrap, request_bootstrap};

use crate::{ClusterSpec, Listener, Node, RelaySpec, StandaloneMirror, address::NodeAddresses};

const KEY_FILE_NAME: &str = "node.key";
const FEDERATION_FILE_NAME: &str = "federation.toml";

impl Node {
    /// Merges `overrides` into the config file. They take effect at the next start.
    pub fn update_config(&self, overrides: Table) -> Result<()> {
        update_file(&self.config_path, overrides)
    }
}

pub(crate) fn update_file(path: &std::path::Path, overrides: Table) -> Result<()> {
    let mut config = vireo_config::load_toml(path)?;
    merge_tables(&mut config, overrides);
    crate::replace_file(path, config.to_string())
}

/// Writes the files of a local node. `is_bootstrap_node` makes a new node bootstrap its Raft group.
pub(crate) fn write_node_files(
    node: &Node,
    config: &Table,
    key: &SecretKey,
    federation: &FederationInfo,
    is_bootstrap_node: bool,
) -> Result<()> {
    if !node.is_local {
        return Ok(());
    }
    if !node.config_path.exists() {
        fs::create_dir_all(&node.data_directory)?;
        vireo_config::write_key_file(&node.root_directory.join(KEY_FILE_NAME), key)?;
        vireo_config::write_federation_file(
            &node.root_directory.join(FEDERATION_FILE_NAME),
            federation,
        )?;
        if is_bootstrap_node {
            request_bootstrap(&node.data_directory, Bootstrap::NewGroup)?;
        }
    }
    crate::replace_file(&node.config_path, config.to_string())
}

pub(crate) fn build_directory_config(
    spec: &ClusterSpec,
    group: &[NodeAddresses],
    index: usize,
) -> Table {
    let addresses = &group[index];
    let role = if index < spec.directory_voter_count { "voter" } else { "read_replica" };
    let mut config = toml! {
        key_file = KEY_FILE_NAME
        data_directory = "data"
        delivery_window = (format_duration(spec.delivery_window).to_string())
        lease_duration = (format_duration(spec.lease_period).to_string())
        open_admission = true
        replication = (build_replication_section(group, index, role))

        [metrics]
        listen = (addresses.metrics.listen_address.to_string())
    };
    config.extend(build_listener_keys(&addresses.service));
    config.extend(build_source_address_key(addresses));
    merge_tables(&mut config, spec.directory_config_overrides.clone());
    config
}

pub(crate) fn build_relay_config(
    relay: &RelaySpec,
    group: &[NodeAddresses],
    index: usize,
    peer_listener: &Listener,
    mirrors: &[StandaloneMirror],
) -> Table {
    let addresses = &group[index];
    let mut peers = toml! { allow_private_addresses = true };
    peers.extend(build_listener_keys(peer_listener));
    peers.extend(build_source_address_key(addresses));
    let mut config = toml! {
        key_file = KEY_FILE_NAME
        federation_file = FEDERATION_FILE_NAME
        data_directory = "data"
        peers = peers

        [api]
        listen = (addresses.service.listen_address.to_string())
        url = (format_client_url(addresses))

        [admission]
        registrations = "open"
        moves = "open"

        [rate_limits]
        enabled = false

        [metrics]
        listen = (addresses.metrics.listen_address.to_string())
    };
    if group.len() > 1 {
        config
            .insert("replication".into(), build_replication_section(group, index, "voter").into());
    }
    if !mirrors.is_empty() {
        let tables = Vec::from_iter(mirrors.iter().map(|mirror| {
            toml! {
                id = (mirror.id.to_string())
                address = (mirror.address.clone())
            }
        }));
        config.extend(toml! { mirror.standalone = tables });
    }
    merge_tables(&mut config, relay.config_overrides.clone());
    config
}

pub(crate) fn build_mirror_config(addresses: &NodeAddresses, relay: RelayId) -> Table {
    let mut config = toml! {
        key_file = KEY_FILE_NAME
        federation_file = FEDERATION_FILE_NAME
        data_directory = "data"
        listen = (addresses.service.listen_address.to_string())
        relays = [(relay.to_string())]

        [metrics]
        listen = (addresses.metrics.listen_address.to_string())
    };
    config.extend(build_source_address_key(addresses));
    config
}

pub(crate) fn format_client_url(addresses: &NodeAddresses) -> String {
    format!("https://{}", addresses.service.advertised_address)
}

fn build_replication_section(group: &[NodeAddresses], index: usize, role: &str) -> Table {
    let peers: Vec<_> =
        group.iter().map(|addresses| addresses.replication.advertised_address.clone()).collect();
    let mut section = toml! {
        role = role
        peers = peers
    };
    section.extend(build_listener_keys(&group[index].replication));
    section
}

fn build_listener_keys(listener: &Listener) -> Table {
    toml! {
        listen = (listener.listen_address.to_string())
        address = (listener.advertised_address.clone())
    }
}

fn build_source_address_key(addresses: &NodeAddresses) -> Option<(String, Value)> {
    addresses.source.map(|source| ("source_address".into(), source.to_string().into()))
}

fn merge_tables(base: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(overrides)) => merge_tables(base, overrides),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}
