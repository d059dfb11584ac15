//! Commands that write the files of directory nodes.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use humantime::{format_duration, parse_duration};
use serde_json::json;
use vireo_config::{
    read_key_file, validate_address, write_config_file, write_federation_file, write_key_file,
    write_private_file,
};
use vireo_directory::{DirectoryConfig, validate_duration};
use vireo_protocol::{FederationInfo, SecretKey};
use vireo_replication::{Bootstrap, request_bootstrap};
use vireo_transport::select_interface;

use crate::error::CodedError;
use crate::node_files::check_output_directory;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct InitOptions {
    /// Address of a voter, which also uses the next two ports; give three or five [default port: 7400]
    #[arg(long = "node", value_name = "HOST[:PORT]", required = true)]
    nodes: Vec<NodeAddress>,
    /// The directory to create
    #[arg(long, value_name = "DIR", default_value = "federation")]
    output_directory: PathBuf,
    /// How long a message can wait for delivery; it cannot be changed later
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_duration)]
    delivery_window: Duration,
    /// How long a relay serves without the directory, and a recovery from a vanished relay takes
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_duration)]
    lease_duration: Duration,
    /// How long a relay can be silent before its accounts are moved off its mirror
    #[arg(long, value_name = "DURATION", default_value = "6h", value_parser = parse_duration)]
    takeover_delay: Duration,
}

#[derive(clap::Args)]
pub(crate) struct AddNodeOptions {
    /// Configuration file of an existing node
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Address of the new node, which also uses the next two ports [default port: 7400]
    #[arg(long, value_name = "HOST[:PORT]")]
    node: NodeAddress,
    /// Serve lookups without voting
    #[arg(long)]
    read_replica: bool,
    /// The directory to create
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
}

pub(super) fn create_federation(options: InitOptions, output: Output) -> Result<()> {
    let InitOptions { nodes, output_directory, delivery_window, lease_duration, takeover_delay } =
        options;
    validate_duration("delivery_window", delivery_window)
        .and(validate_duration("lease_duration", lease_duration))
        .map_err(|detail| CodedError::new("usage", detail))?;
    let ports =
        nodes.iter().flat_map(|node| (0..PORT_COUNT).map(|offset| node.format_address(offset)));
    ensure!(
        ports.collect::<BTreeSet<_>>().len() == nodes.len() * usize::from(PORT_COUNT),
        CodedError::new(
            "usage",
            "the ports of two --node values on one host must differ by at least 3"
        )
    );
    check_output_directory(&output_directory)?;
    let settings = SharedSettings {
        key: SecretKey::generate(),
        delivery_window,
        lease_duration,
        takeover_delay,
        open_admission: false,
        allow_private_addresses: None,
        election_timeout: None,
        peers: nodes.iter().map(|node| node.format_address(REPLICATION_PORT_OFFSET)).collect(),
    };
    let mut config_paths = Vec::new();
    for (node, number) in nodes.iter().zip(1..) {
        config_paths.push(settings.write_node(
            &output_directory.join(format!("node-{number}")),
            node,
            "voter",
        )?);
    }
    request_bootstrap(
        &DirectoryConfig::load(&config_paths[0])?.data_directory,
        Bootstrap::NewGroup,
    )?;
    let federation = FederationInfo {
        id: settings.key.to_id(),
        delivery_window_ms: delivery_window.as_millis() as u64,
        directory_addresses: nodes.iter().map(|node| node.format_address(0)).collect(),
    };
    let federation_path = output_directory.join("federation.toml");
    write_federation_file(&federation_path, &federation)?;

    let configs: Vec<_> = config_paths.iter().map(|path| path.to_string_lossy()).collect();
    let commands = configs.iter().zip(&nodes).map(|(config, node)| {
        format!("  vireo directory run --config {config}   # on {}\n", node.host)
    });
    output.print_result(
        &json!({ "federation": federation.id, "federation_file": federation_path.to_string_lossy(), "configs": configs }),
        format_args!(
            "Founded {}.\nMove each node's directory, which holds the secret key, to its host and start it:\n{}\
             Give {} to the operators of relays. It is public.",
            federation.id,
            commands.collect::<String>(),
            federation_path.display()
        ),
    )
}

pub(super) fn add_node(options: AddNodeOptions, output: Output) -> Result<()> {
    let config = DirectoryConfig::load(&options.config)?;
    check_output_directory(&options.output_directory)?;
    let settings = SharedSettings {
        key: read_key_file(&config.key_file)?,
        delivery_window: config.delivery_window,
        lease_duration: config.lease_duration,
        takeover_delay: config.takeover_delay,
        open_admission: config.open_admission,
        allow_private_addresses: config.allow_private_addresses,
        election_timeout: config.replication.election_timeout,
        peers: config.replication.read_peers()?,
    };
    let role = if options.read_replica { "read_replica" } else { "voter" };
    let path = settings.write_node(&options.output_directory, &options.node, role)?;
    if config.get_member_key_path().try_exists()? {
        let text = std::fs::read_to_string(config.get_member_key_path())?;
        write_private_file(&DirectoryConfig::load(&path)?.get_member_key_path(), &text)?;
    }
    output.print_result(
        &json!({ "config": path.to_string_lossy() }),
        format_args!(
            "Move the node's directory, which holds the secret key, to {} and start it:\n  vireo directory run --config {}",
            options.node.host,
            path.display()
        ),
    )
}

pub(super) fn force_bootstrap(config_path: &Path, output: Output) -> Result<()> {
    request_bootstrap(&DirectoryConfig::load(config_path)?.data_directory, Bootstrap::Forced)?;
    output.print_result(
        &json!({ "bootstrap": "forced" }),
        "This node is the only voter from its next start. Erase the data directory of every other node, except `mirror/`, before it starts. Then run `vireo directory repair`.",
    )
}

/// The values that are equal on all nodes.
struct SharedSettings {
    key: SecretKey,
    delivery_window: Duration,
    lease_duration: Duration,
    takeover_delay: Duration,
    open_admission: bool,
    allow_private_addresses: Option<bool>,
    election_timeout: Option<Duration>,
    peers: BTreeSet<String>,
}

impl SharedSettings {
    /// Returns the path of the configuration file.
    fn write_node(&self, directory: &Path, node: &NodeAddress, role: &str) -> Result<PathBuf> {
        let election_timeout = match self.election_timeout {
            Some(timeout) => format!("election_timeout = \"{}\"", format_duration(timeout)),
            None => "# election_timeout = \"300ms\"".to_owned(),
        };
        let private_setting = self
            .allow_private_addresses
            .map(|value| format!("allow_private_addresses = {value}\n"));
        let config = format!(
            include_str!("directory.toml.template"),
            listen = node.get_listen_address(0),
            address = node.format_address(0),
            delivery_window = format_duration(self.delivery_window),
            lease_duration = format_duration(self.lease_duration),
            takeover_delay = format_duration(self.takeover_delay),
            open_admission = self.open_admission,
            allow_private_addresses = private_setting.unwrap_or_default(),
            replication_listen = node.get_listen_address(REPLICATION_PORT_OFFSET),
            replication_address = node.format_address(REPLICATION_PORT_OFFSET),
            peers = Vec::from_iter(&self.peers),
            role = role,
            election_timeout = election_timeout,
            metrics_port = node.port + METRICS_PORT_OFFSET,
        );
        let config_path = directory.join("directory.toml");
        write_key_file(&directory.join("federation.key"), &self.key)?;
        write_config_file(&config_path, &config)?;
        Ok(config_path)
    }
}

/// A host and the first of its [`PORT_COUNT`] ports.
#[derive(Clone)]
struct NodeAddress {
    host: String,
    port: u16,
}

impl NodeAddress {
    fn format_address(&self, port_offset: u16) -> String {
        format!("{}:{}", self.host, self.port + port_offset)
    }

    fn get_listen_address(&self, port_offset: u16) -> SocketAddr {
        SocketAddr::new(select_interface(&self.host), self.port + port_offset)
    }
}

impl FromStr for NodeAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) if !text.ends_with(']') => (host, port),
            _ => (text, "7400"),
        };
        if host.contains(':') && !host.starts_with('[') {
            return Err(
                "expected a host name, an IPv4 address or an IPv6 address in brackets".to_owned()
            );
        }
        let port =
            port.parse().ok().filter(|port| (1..=u16::MAX - METRICS_PORT_OFFSET).contains(port));
        let node =
            Self { host: host.to_owned(), port: port.ok_or("expected a port from 1 to 65533")? };
        validate_address("address", &node.format_address(0)).map(|()| node)
    }
}

const REPLICATION_PORT_OFFSET: u16 = 1;
const METRICS_PORT_OFFSET: u16 = 2;
const PORT_COUNT: u16 = 3;
