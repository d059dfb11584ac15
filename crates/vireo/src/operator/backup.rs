//! `vireo relay restore`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use vireo_relay::RelayConfig;
use vireo_storage::Database;

use super::data_directory::{ReplacedFiles, copy_entries, lock_data_directory};
use crate::error::CodedError;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Options {
    /// A directory that `vireo admin backup` has written
    backup_directory: PathBuf,
    /// Configuration file of the stopped node
    #[arg(long, env = "VIREO_CONFIG", value_name = "FILE")]
    config: PathBuf,
}

/// Deletes nothing, so an interrupted run can be repeated.
pub(super) fn restore_backup(options: Options, output: Output) -> Result<()> {
    let (config, backup) = (RelayConfig::load(&options.config)?, &options.backup_directory);
    let _lock = lock_data_directory(&config.data_directory)?;
    let is_backup = backup.join("manifest").is_file() && !backup.join(MIRROR_DIRECTORY).exists();
    let detail = format!("{} was not written by `vireo admin backup`", backup.display());
    ensure!(is_backup, CodedError::new("usage", detail));
    let detail = format!("{} is an interrupted backup, which holds no data", backup.display());
    ensure!(!Database::is_interrupted_backup(backup)?, CodedError::new("usage", detail));

    let mut replaced = ReplacedFiles::create(&config, &options.config)?;
    replaced.exclude_path(backup);
    replaced.exclude_path(&config.data_directory.join(MIRROR_DIRECTORY));
    let replaced_path = replaced.get_path();
    let note = format!("the previous store is in {}", replaced_path.display());
    let result = replaced.move_files().and_then(|()| copy_entries(backup, &config.data_directory));
    result.with_context(|| format!("the restore is incomplete, and {note}; repeat the command"))?;
    output.print_result(
        &json!({ "replaced_directory": replaced_path.to_string_lossy() }),
        format_args!("The backup is restored; {note}. Delete that once the relay serves."),
    )
}

/// Holds the copies of other relays, which no backup contains.
const MIRROR_DIRECTORY: &str = "mirror";
