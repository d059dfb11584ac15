//! `vireo relay run`, `vireo directory run` and `vireo mirror run`.

use std::path::PathBuf;

use anyhow::Result;
use tokio_util::sync::CancellationToken;
use vireo_mirror_host::standalone;

use crate::{
    error::CodedError,
    signals::{create_shutdown_token, ignore_hangups},
};

/// Default log filter of a node. Raft logs each failed request, which the node summarizes itself.
pub(crate) const LOG_FILTER: &str = "warn,vireo=info,openraft=off";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The node's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct RelayArguments {
    #[command(flatten)]
    node: Arguments,
    /// Sets peers.allow_same_machine_mirror: one disk may then hold both copies of a saved message
    #[arg(long, env = vireo_cluster::SAME_MACHINE_MIRROR_VARIABLE)]
    allow_same_machine_mirror: bool,
}

pub(crate) async fn run_relay(arguments: RelayArguments) -> Result<()> {
    let mut config =
        vireo_relay::RelayConfig::load(&arguments.node.config).map_err(convert_config_error)?;
    config.peers.allow_same_machine_mirror |= arguments.allow_same_machine_mirror;
    let admin_routes = crate::operator::health::build_routes(config.clone());
    vireo_relay::run(config, admin_routes, prepare_process()?).await
}

pub(crate) async fn run_directory(arguments: Arguments) -> Result<()> {
    let config =
        vireo_directory::DirectoryConfig::load(&arguments.config).map_err(convert_config_error)?;
    Ok(vireo_directory::run(config, prepare_process()?).await?)
}

pub(crate) async fn run_mirror(arguments: Arguments) -> Result<()> {
    let config =
        standalone::StandaloneConfig::load(&arguments.config).map_err(convert_config_error)?;
    standalone::run(config, prepare_process()?).await
}

/// Sets a node's file limit and signal handlers, and returns its shutdown token.
pub(crate) fn prepare_process() -> std::io::Result<CancellationToken> {
    vireo_transport::raise_open_file_limit()?;
    ignore_hangups()?;
    create_shutdown_token()
}

fn convert_config_error(error: impl Into<anyhow::Error>) -> CodedError {
    CodedError::new("invalid_config", format!("{:#}", error.into()))
}
