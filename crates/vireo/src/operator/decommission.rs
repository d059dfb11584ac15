//! `vireo relay decommission` and `vireo relay reset`, which end the use of a relay's key.

use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;
use vireo_config::{read_federation_file, read_key_file, write_key_file};
use vireo_directory_client::{ClientOptions, DirectoryClient, DirectoryError};
use vireo_protocol::directory::Consistency;
use vireo_protocol::takeover::{ReadTakeover, TakeoverPhase};
use vireo_protocol::{ErrorCode, RelayId, SecretKey};
use vireo_relay::RelayConfig;
use vireo_replication::{Bootstrap, request_bootstrap};

use crate::error::CodedError;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Configuration file of the stopped node
    #[arg(long, env = "VIREO_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// Confirm that the key can never serve again
    #[arg(long, required = true)]
    yes: bool,
    /// Continue although accounts remain, here or in a mirrored relay, which can lose their unread and unsent messages
    #[arg(long)]
    discard_accounts: bool,
}

pub(super) async fn decommission_relay(options: Options, output: Output) -> Result<()> {
    let config = RelayConfig::load(&options.config)?;
    let _lock = lock_data_directory(&config.data_directory)?;
    if !options.discard_accounts {
        check_no_accounts(&config).await?;
        check_no_mirrored_relays(&config).await?;
    }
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
    if !options.discard_accounts {
        check_no_accounts(&config).await?;
        check_no_mirrored_relays(&config).await?;
    }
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

/// Applies after a refused start too: a mistyped or unmounted `data_directory` looks like a lost one.
async fn check_no_accounts(config: &RelayConfig) -> Result<()> {
    let account_count = match create_directory_client(config)?.count_accounts().await {
        Ok(0) => return Ok(()),
        // An earlier run has decommissioned the key.
        Err(DirectoryError::Refused(error)) if error.code == ErrorCode::Unauthorized => {
            return Ok(());
        }
        result => result?,
    };
    let detail = format!(
        "this relay is still the home of {account_count} account(s), which would lose their unread \
         and unsent messages. Start the relay and run `vireo admin drain --wait`. If it does not \
         start, check that data_directory {} is spelled correctly, mounted and the newest copy. Only \
         if its data is permanently lost or not needed, repeat this command with --discard-accounts",
        config.data_directory.display()
    );
    Err(CodedError::new("accounts_remaining", detail).into())
}

/// A running relay replaces a stopped mirror by itself. One that is down may have no other copy.
async fn check_no_mirrored_relays(config: &RelayConfig) -> Result<()> {
    let (client, start_time) = (create_directory_client(config)?, Instant::now());
    let own_id: RelayId = read_key_file(&config.key_file)?.to_id();
    for relay in client.list_relays().await?.into_iter().map(|record| record.relay) {
        while let Some((_, register)) =
            client.read_mirror_register(relay, Consistency::Linearizable).await?
            && register
                .segments
                .iter()
                .flat_map(|segment| &segment.mirrors)
                .any(|mirror| mirror.address.key == own_id)
            && client.execute_request(ReadTakeover(relay)).await?.phase != TakeoverPhase::Complete
        {
            if start_time.elapsed() > MIRROR_SWITCH_TIMEOUT {
                let detail = format!(
                    "this relay is still a mirror of {relay}, and may hold the only copy of its \
                     messages. Start this relay until that one has another mirror or its takeover \
                     is complete. Only if that copy is not needed, repeat this command with \
                     --discard-accounts"
                );
                return Err(CodedError::new("mirrored_relays_remaining", detail).into());
            }
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }
    Ok(())
}

async fn decommission_key(config: &RelayConfig, successor: Option<RelayId>) -> Result<RelayId> {
    create_directory_client(config)?.decommission_relay(successor).await?;
    Ok(read_key_file(&config.key_file)?.to_id())
}

fn create_directory_client(config: &RelayConfig) -> Result<DirectoryClient> {
    let key = read_key_file(&config.key_file)?;
    let options =
        ClientOptions { key, source_address: config.peers.source_address, ..Default::default() };
    Ok(DirectoryClient::new(read_federation_file(&config.federation_file)?, options))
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

const MIRROR_SWITCH_TIMEOUT: Duration = Duration::from_secs(10);
/// `relay1` and 40 bits of the id.
const SUFFIX_LENGTH: usize = 14;
