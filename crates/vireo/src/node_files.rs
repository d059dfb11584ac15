//! What the commands that write the files of a relay or directory node share.

use std::path::Path;

use anyhow::{Result, ensure};

use crate::error::CodedError;

/// The entry that the root of an empty ext4 volume has.
pub(crate) const LOST_AND_FOUND: &str = "lost+found";

/// Fails if `path` holds anything, so that no key is mixed with another node's files.
pub(crate) fn check_output_directory(path: &Path) -> Result<()> {
    let mut entries = path.read_dir().into_iter().flatten().flatten();
    let has_entries = entries.any(|entry| entry.file_name() != LOST_AND_FOUND);
    let detail = format!("--output-directory {} is not empty", path.display());
    ensure!(!has_entries, CodedError::new("already_exists", detail));
    Ok(())
}

/// Returns whether `host` is an IP address that relays do not dial by default.
pub(crate) fn is_private_host(host: &str) -> bool {
    host.trim_matches(['[', ']']).parse().is_ok_and(vireo_transport::is_private_address)
}
