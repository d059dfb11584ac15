//! `vireo relay decommission` and `vireo relay reset`, which end the use of a relay's key.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use vireo_config::{read_federation_file, read_key_file, write_key_file};
use vireo_core::find_unread_timelines;
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_lease::{LeaseError, check_owner};
use vireo_protocol::directory::{Admission, Consistency};
use vireo_protocol::mirror::{MirrorOperation, MirrorOperationResult, MirrorRegister};
use vireo_protocol::{RelayId, SecretKey};
use vireo_relay::{RelayConfig, is_store_current};
use vireo_replication::{Bootstrap, read_stopped_store, request_bootstrap};
use vireo_storage::DirectoryLock;

use super::data_directory::{ReplacedFiles, lock_data_directory, sync_path};
use super::dependents::{join_relay_ids, list_dependent_relays};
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
    /// Continue although this relay has accounts, which lose their unread and unsent messages
    #[arg(long)]
    discard_accounts: bool,
    /// Continue although recovered accounts may have unread messages here; --discard-accounts implies it
    #[arg(long)]
    discard_archives: bool,
    /// Continue although this relay may hold the only copy of that relay; repeat for each relay
    #[arg(long, value_name = "RELAY")]
    discard_copy_of: Vec<RelayId>,
}

pub(super) async fn decommission_relay(options: Options, output: Output) -> Result<()> {
    let config = RelayConfig::load(&options.config)?;
    let (client, relay) = create_directory_client(&config)?;
    check_store_owner(&config, relay)?;
    let lock = lock_existing_directory(&config.data_directory)?;
    let _lock = check_losses(&client, relay, &config, &options, lock).await?;
    client.decommission_relay(None).await?;
    output.print_result(
        &json!({ "decommissioned": relay }),
        format_args!("{relay} has left the federation."),
    )
}

/// Each step can be repeated, and the key file is replaced last, so an interrupted run resumes.
pub(super) async fn reset_relay(options: Options, output: Output) -> Result<()> {
    let config = RelayConfig::load(&options.config)?;
    let (client, old_relay) = create_directory_client(&config)?;
    check_store_owner(&config, old_relay)?;
    let lock = lock_existing_directory(&config.data_directory)?;
    let key_file = &config.key_file.canonicalize()?;
    let new_key_file = key_file.with_added_extension("new");
    if read_key_file(&new_key_file).is_ok_and(|key| old_relay == key.to_id()) {
        fs::remove_file(new_key_file)?;
        let text = format!("An interrupted reset has already made the relay {old_relay}.");
        return output.print_result(&json!({ "relay": old_relay }), text);
    }
    let lock = check_losses(&client, old_relay, &config, &options, lock).await?;
    let lock = lock.map_or_else(|| lock_data_directory(&config.data_directory), Ok)?;

    // The steps that find a read-only volume precede the one that cannot be undone.
    check_writable_volume(key_file)?;
    let old_key_file = key_file.with_added_extension(&old_relay.to_string()[..SUFFIX_LENGTH]);
    let keys = [(&new_key_file, SecretKey::generate()), (&old_key_file, read_key_file(key_file)?)];
    let mut replaced = ReplacedFiles::create(&config, &options.config)?;
    for (path, key) in keys {
        if !path.exists() {
            write_key_file(path, &key)?;
        }
        replaced.exclude_path(path);
    }
    let new_relay: RelayId = read_key_file(&new_key_file)?.to_id();
    let result = client.decommission_relay(Some(new_relay)).await;
    result.with_context(|| {
        // It is still empty, and harmless if it stays.
        let _ = fs::remove_dir(replaced.get_path());
        format!(
            "cannot change to the new key {new_relay} yet; remove the cause and repeat the command"
        )
    })?;

    let hint = "the old key is decommissioned; remove the cause and repeat the command";
    replaced.move_files().context(hint)?;
    drop(lock);
    if config.replication.is_some() {
        request_bootstrap(&config.data_directory, Bootstrap::NewGroup).context(hint)?;
        output.print_note("On each other node of the relay, erase the data directory and install the new key file.");
    }
    replace_file(&new_key_file, key_file).context(hint)?;
    output.print_result(
        &json!({ "relay": new_relay, "decommissioned": old_relay }),
        format_args!(
            "{old_relay} is decommissioned; its key is in {}, and its data in {}.\n\
             The relay is now {new_relay}.\nStart it, and tell its users to run `vireo account recover`.",
            old_key_file.display(),
            replaced.get_path().display()
        ),
    )
}

/// Returns a client that acts as the relay, and the relay's id.
pub(super) fn create_directory_client(config: &RelayConfig) -> Result<(DirectoryClient, RelayId)> {
    let key = read_key_file(&config.key_file)?;
    let relay = key.to_id();
    let options =
        ClientOptions { key, source_address: config.peers.source_address, ..Default::default() };
    Ok((DirectoryClient::new(read_federation_file(&config.federation_file)?, options), relay))
}

/// Fails if `relay` is not the owner of the store. The later checks handle a locked or unreadable one.
fn check_store_owner(config: &RelayConfig, relay: RelayId) -> Result<()> {
    if let Ok(Some(database)) = read_stopped_store(&config.data_directory, &config.storage)
        && let Err(error @ LeaseError::OtherRelay { .. }) =
            check_owner(&mut database.reader(), relay)
    {
        bail!(error);
    }
    Ok(())
}

/// Creates no directory, because `path` may be mistyped.
fn lock_existing_directory(path: &Path) -> Result<Option<DirectoryLock>> {
    path.exists().then(|| lock_data_directory(path)).transpose()
}

/// Fails with every loss that its own option has not waived, under the code of the first. Only
/// if the directory shows none does it open the store, which takes `lock` meanwhile.
async fn check_losses(
    client: &DirectoryClient,
    relay: RelayId,
    config: &RelayConfig,
    options: &Options,
    lock: Option<DirectoryLock>,
) -> Result<Option<DirectoryLock>> {
    let register = match client.read_mirror_register(relay, Consistency::Linearizable).await? {
        // An earlier run has decommissioned the key.
        Some((Admission::Decommissioned, _)) => return Ok(lock),
        record => record.map(|(_, register)| register).unwrap_or_default(),
    };
    let mut losses = Vec::new();
    if !options.discard_accounts
        && let account_count @ 1.. = client.count_accounts().await?
    {
        let detail = describe_account_loss(account_count, &register, &config.data_directory);
        losses.push(("accounts_remaining", detail));
    }
    let dependents = list_dependent_relays(
        client,
        |mirror| mirror.key == relay,
        Some(relay),
        &options.discard_copy_of,
        true,
    )
    .await?;
    if !dependents.is_empty() {
        losses.push(("mirrored_relays_remaining", describe_copy_loss(&dependents)));
    }
    let (codes, details): (Vec<_>, Vec<_>) = losses.into_iter().unzip();
    match codes.first() {
        Some(&code) => bail!(CodedError::new(code, details.join(".\nAlso, "))),
        None if options.discard_accounts || options.discard_archives => Ok(lock),
        None => {
            drop(lock);
            check_archives(client, config).await?;
            lock_existing_directory(&config.data_directory)
        }
    }
}

/// Changes nothing in the data directory.
async fn check_archives(client: &DirectoryClient, config: &RelayConfig) -> Result<()> {
    let hint = "cannot check the store for archives; if they are lost or not needed, add --discard-archives";
    let MirrorOperationResult { register, receipt, .. } =
        client.apply_mirror_operation(MirrorOperation::Read).await?;
    let create_store_error = |problem: &str| {
        let detail = format!(
            "data_directory {} {problem}, so archives with unread entries cannot be ruled out. Check \
             that it is spelled correctly, mounted and the newest copy; in a group, use the last \
             leader. If the archives are lost or not needed, repeat this command with --discard-archives",
            config.data_directory.display()
        );
        CodedError::new("archives_remaining", detail)
    };
    let database = read_stopped_store(&config.data_directory, &config.storage).context(hint)?;
    let Some(database) = database else {
        let has_served = receipt.is_some() || !register.segments.is_empty();
        ensure!(!has_served, create_store_error("has no store"));
        return Ok(());
    };
    let mut reader = database.reader();
    if let Some(receipt) = receipt {
        ensure!(
            is_store_current(&mut reader, &receipt).context(hint)?,
            create_store_error("lacks commits that the relay has confirmed")
        );
    }
    let timelines = find_unread_timelines(&mut reader).context(hint)?;
    let accounts: Vec<_> = timelines.hosted_routes.iter().map(|route| route.account).collect();
    let current_routes = client.read_routes(&accounts, Consistency::Linearizable).await?;
    // A move or a takeover keeps the incarnation, and has copied the timeline.
    let recovered =
        timelines.hosted_routes.iter().zip(current_routes).filter(|(stored, current)| {
            current.is_none_or(|current| current.incarnation > stored.incarnation)
        });
    let archive_count = timelines.archive_count + recovered.count();
    let detail = format!(
        "this relay keeps {archive_count} archive(s) with entries that were unread when their account \
         was recovered, or whose move to here is undecided. Run this relay until `vireo admin moves` lists \
         none and those users' devices have connected again, which it does not record. Then, or if the entries are not needed, repeat this command with --discard-archives"
    );
    ensure!(archive_count == 0, CodedError::new("archives_remaining", detail));
    Ok(())
}

/// Applies after a refused start too: a mistyped or unmounted `data_directory` looks like a lost one.
fn describe_account_loss(
    account_count: u64,
    register: &MirrorRegister,
    data_directory: &Path,
) -> String {
    let mirror = register.segments.iter().rev().find_map(|segment| segment.mirrors.first());
    let restore_note = mirror.map(|mirror| {
        format!("; with an old or empty disk, it restores itself from {}", mirror.address)
    });
    format!(
        "this relay is still the home of {account_count} account(s), which would lose their unread \
         and unsent messages. Start the relay{}. To leave the federation, then run `vireo admin \
         drain --wait`. If it does not start, check that data_directory {} is spelled correctly, \
         mounted and the newest copy. Only if every copy of its data is permanently lost or not \
         needed, repeat this command with --discard-accounts",
        restore_note.unwrap_or_default(),
        data_directory.display()
    )
}

fn describe_copy_loss(dependents: &[RelayId]) -> String {
    format!(
        "this relay is still a mirror or the exporter of {}, and may hold the only copy of the messages there. \
         Run this relay until each has another mirror or its takeover is complete; if it does not \
         start, see docs/restore.md. Only if those copies are lost, or each relay reports \
         `protected` by other mirrors, repeat this \
         command with --discard-copy-of {}",
        join_relay_ids(dependents, " and "),
        join_relay_ids(dependents, " --discard-copy-of ")
    )
}

/// A file's own mode does not prevent its replacement, but a read-only mount of it does.
fn check_writable_volume(key_file: &Path) -> Result<()> {
    match File::options().write(true).open(key_file) {
        Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem => {
            bail!("a reset replaces key_file {}, which is mounted read-only", key_file.display())
        }
        _ => Ok(()),
    }
}

/// A `destination` that is a mount point is overwritten, in one write.
fn replace_file(source: &Path, destination: &Path) -> Result<()> {
    let overwrite_file = || -> io::Result<()> {
        let (content, mut file) =
            (fs::read(source)?, File::options().write(true).open(destination)?);
        file.write_all(&content)?;
        file.set_len(content.len() as u64)?;
        file.sync_all()?;
        fs::remove_file(source)
    };
    let result = match fs::rename(source, destination) {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => overwrite_file(),
        result => result,
    };
    result.with_context(|| format!("cannot replace {}", destination.display()))?;
    sync_path(&destination.with_file_name("."))
}

/// `relay1` and 40 bits of the id.
const SUFFIX_LENGTH: usize = 14;
