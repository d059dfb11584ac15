//! `vireo mirror init`: writes the files of a standalone mirror.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use vireo_config::{
    read_federation_file, validate_address, write_config_file, write_federation_file,
    write_key_file,
};
use vireo_mirror_host::standalone::StandaloneConfig;
use vireo_protocol::{RelayId, SecretKey};
use vireo_transport::select_interface;

use crate::node_files::check_output_directory;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// The federation's public file
    #[arg(long, value_name = "FILE")]
    federation: PathBuf,
    /// The HOST:PORT at which relays reach the mirror; the metrics use the next port, on loopback
    #[arg(long, value_parser = parse_address)]
    address: (String, u16),
    /// The id of a relay that may use the mirror; may be repeated
    #[arg(long = "relay", value_name = "RELAY", required = true)]
    relays: Vec<RelayId>,
    /// The directory to create
    #[arg(long, value_name = "DIR", default_value = "mirror")]
    output_directory: PathBuf,
}

pub(crate) fn write_mirror_files(options: Options, output: Output) -> Result<()> {
    let Options { federation, address: (host, port), relays, output_directory } = options;
    let federation = read_federation_file(&federation)?;
    check_output_directory(&output_directory)?;
    let mut config = StandaloneConfig {
        data_directory: "data".into(),
        key_file: "mirror.key".into(),
        federation_file: "federation.toml".into(),
        listen: SocketAddr::new(select_interface(&host), port),
        source_address: None,
        relays,
        mirror_host: Default::default(),
        metrics: Default::default(),
    };
    config.metrics.listen = Some((Ipv4Addr::LOCALHOST, port + 1).into());
    let (key, config_path) = (SecretKey::generate(), output_directory.join("mirror.toml"));
    write_key_file(&output_directory.join(&config.key_file), &key)?;
    write_federation_file(&output_directory.join(&config.federation_file), &federation)?;
    write_config_file(&config_path, &toml::to_string(&config)?)?;

    let (id, address) = (key.to_id::<RelayId>(), format!("{host}:{port}"));
    let config_path = config_path.to_string_lossy();
    output.print_result(
        &json!({ "id": id, "address": address, "config": config_path }),
        format_args!(
            "Start the mirror:\n  vireo mirror run --config {config_path}\n\
             Then add this to each relay's configuration, and restart the relay:\n  \
             [[mirror.standalone]]\n  id = \"{id}\"\n  address = \"{address}\""
        ),
    )
}

fn parse_address(text: &str) -> Result<(String, u16)> {
    validate_address("address", text).map_err(anyhow::Error::msg)?;
    let (host, port) = text.rsplit_once(':').context("the port is missing")?;
    let port = port.parse().ok().filter(|&port| port < u16::MAX);
    Ok((host.to_owned(), port.context("the port must be below 65535")?))
}
