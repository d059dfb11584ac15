//! `vireo relay decommission` and `vireo relay reset`, which end the use of a relay's key.

use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use vireo_config::{read_federation_file, read_key_file, write_key_file};
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_protocol::{RelayId, SecretKey};
use vireo_relay::RelayConfig;
use vireo_replication::{Bootstrap, request_bootstrap};

use crate::error::CodedError;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Configuration file of the stopped node
    #[arg(long, env = "VIREO_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Confirm that the key can never serve again, and that its remaining accounts lose their messages
    #[arg(long, required = true)]
    yes: bool,
}

pub(super) async fn decommission_relay(options: Options, output: Output) -> Result<()> {
    let config = RelayConfig::load(&options.config)?;
    let _lock = lock_data_directory(&config.data_directory)?;
    let relay = decommission_key(&config, None).await?;
    output.print_result(
        &json!({ "decommissioned": relay }),
        format_args!("{relay} has left the federation."),
    )
}

/// Each step can be repeated, and the key file is replaced last, so an interrupted run resumes.
pub(super) async fn reset_relay(options: Options, output: Output) -> Result<()> {
    let config = RelayConfig::load(&options.config)?;
    let RelayConfig { key_file, data_directory, .. } = &config;
    let lock = lock_data_directory(data_directory)?;
    let new_key_file = key_file.with_added_extension("new");
    if !new_key_file.exists() {
        write_key_file(&new_key_file, &SecretKey::generate())?;
    }
    let new_relay: RelayId = read_key_file(&new_key_file)?.to_id();
    let old_relay = decommission_key(&config, Some(new_relay)).await?;

    let suffix = &old_relay.to_string()[..SUFFIX_LENGTH];
    let (old_data_directory, old_key_file) =
        (data_directory.with_added_extension(suffix), key_file.with_added_extension(suffix));
    if !old_data_directory.exists() && data_directory.read_dir()?.next().is_some() {
        rename_durably(data_directory, &old_data_directory)
            .context("empty the data directory and repeat the command")?;
    }
    drop(lock);
    if config.replication.is_some() {
        request_bootstrap(data_directory, Bootstrap::NewGroup)?;
        output.print_note("On each other node of the relay, erase the data directory and install the new key file.");
    }
    if !old_key_file.exists() {
        write_key_file(&old_key_file, &read_key_file(key_file)?)?;
    }
    rename_durably(&new_key_file, key_file)?;
    output.print_result(
        &json!({ "relay": new_relay, "decommissioned": old_relay }),
        format_args!(
            "{old_relay} is decommissioned; its files have the suffix .{suffix}.\n\
             The relay is now {new_relay}.\nStart it, and tell its users to run `vireo account recover`."
        ),
    )
}

async fn decommission_key(config: &RelayConfig, successor: Option<RelayId>) -> Result<RelayId> {
    let key = read_key_file(&config.key_file)?;
    let relay = key.to_id();
    let options =
        ClientOptions { key, source_address: config.peers.source_address, ..Default::default() };
    let directory = DirectoryClient::new(read_federation_file(&config.federation_file)?, options);
    directory.decommission_relay(successor).await?;
    Ok(relay)
}

/// Takes the lock that a running node holds.
fn lock_data_directory(path: &Path) -> Result<File> {
    let directory = fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .and_then(|()| File::open(path));
    let directory = directory.with_context(|| format!("cannot open {}", path.display()))?;
    let detail = format!("a running relay uses {}; stop it first", path.display());
    directory.try_lock().map_err(|_| CodedError::new("relay_running", detail))?;
    Ok(directory)
}

fn rename_durably(source: &Path, destination: &Path) -> Result<()> {
    fs::rename(source, destination)
        .and_then(|()| File::open(destination.with_file_name("."))?.sync_all())
        .with_context(|| format!("cannot rename {} to {}", source.display(), destination.display()))
}

/// `relay1` and 40 bits of the id.
const SUFFIX_LENGTH: usize = 14;
