//! Generates the configuration file of a node.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use toml::{Table, Value, toml};
use vireo_fleet_core::{Machine, NodePort};
use vireo_protocol::MachineId;
use vireo_relay::RelayConfig;
use vireo_transport::select_interface;

use crate::FleetConfig;

/// The files of a node, in its directory.
pub(crate) const CONFIG_FILE_NAME: &str = "relay.toml";
pub(crate) const KEY_FILE_NAME: &str = "relay.key";
pub(crate) const FEDERATION_FILE_NAME: &str = "federation.toml";
pub(crate) const DATA_DIRECTORY_NAME: &str = "data";
/// The files that the nodes of a machine share, two levels above their directories.
pub(crate) const RECORD_FILE_NAME: &str = "fleet-record.toml";
pub(crate) const CERTIFICATE_FILE_NAME: &str = "certificate.pem";
/// The address from which an agent forwards connections to its own nodes, with a PROXY header.
pub(crate) const FORWARDER_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 74, 0, 1);

/// Fails if `[relay]` of `config` sets one of the generated keys.
pub(crate) fn build_node_config(
    config: &FleetConfig,
    has_certificate: bool,
    machine: &Machine,
    cell_index: usize,
    peers: &[String],
) -> Result<Table, String> {
    let get_address = |port| machine.get_node_address(cell_index, port);
    let format_socket = |interface: IpAddr, port| {
        SocketAddr::new(interface, machine.get_node_port(cell_index, port)).to_string()
    };
    let interface = select_interface(&machine.host);
    let metrics_interface =
        if interface.is_loopback() { interface } else { config.metrics_interface };
    let mut generated = toml! {
        key_file = KEY_FILE_NAME
        federation_file = FEDERATION_FILE_NAME
        data_directory = DATA_DIRECTORY_NAME
        fleet_file = (format!("../../{RECORD_FILE_NAME}"))

        [api]
        listen = (format_socket(interface, NodePort::Api))
        url = (format!("https://{}", get_address(NodePort::Api)))
        balancers = [(FORWARDER_ADDRESS.to_string())]

        [peers]
        listen = (format_socket(interface, NodePort::Peers))
        address = (get_address(NodePort::Peers))

        [replication]
        listen = (format_socket(interface, NodePort::Replication))
        address = (get_address(NodePort::Replication))
        peers = (peers.to_vec())

        [metrics]
        listen = (format_socket(metrics_interface, NodePort::Metrics))

        // The controller deletes a node that has moved, and must not delete another relay's copy.
        [mirror_host]
        max_relay_count = 0
    };
    if has_certificate {
        let path = format!("../../{CERTIFICATE_FILE_NAME}");
        let section = toml! {
            [api.fleet_certificate]
            certificate_file = (path.clone())
            private_key_file = path
        };
        merge_tables(&mut generated, section, "relay")?;
    }
    merge_tables(&mut generated, config.relay.clone(), "relay")?;
    Ok(generated)
}

/// Finds the errors in `[relay]` before any node gets it.
pub(crate) fn validate_relay_settings(config: &FleetConfig) -> Result<(), String> {
    let machine = Machine {
        id: MachineId([0; 32]),
        host: "localhost".into(),
        port: 1,
        domain: None,
        is_removed: false,
    };
    let result = build_node_config(config, true, &machine, 0, &[])?.try_into::<RelayConfig>();
    result.map(drop).map_err(|error| {
        format!("section `relay`: {}", error.to_string().trim().replace('\n', " "))
    })
}

fn merge_tables(base: &mut Table, additions: Table, path: &str) -> Result<(), String> {
    for (key, value) in additions {
        let path = format!("{path}.{key}");
        match (base.get_mut(&key), value) {
            (Some(Value::Table(base)), Value::Table(additions)) => {
                merge_tables(base, additions, &path)?
            }
            (Some(_), _) => return Err(format!("key `{path}` is set by the agent; remove it")),
            (None, value) => drop(base.insert(key, value)),
        }
    }
    Ok(())
}
