//! File writes that survive a power loss.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
};

use anyhow::{Context, Result};

/// Replaces the file `path` atomically: a reader, also after a power loss, finds the old or the new content.
pub fn replace_file(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let temporary_path = path.with_extension("tmp");
    let write_file = || {
        let mut file = File::create(&temporary_path)?;
        file.write_all(content.as_ref())?;
        file.sync_data()?;
        fs::rename(&temporary_path, path)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
