//! The file that tells local clients where the admin API listens.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

#[derive(Serialize, Deserialize)]
pub(crate) struct Endpoint {
    pub address: SocketAddr,
    pub token: String,
}

impl Endpoint {
    pub(crate) fn read_file(data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Replaces the file with one that only its owner can read.
    pub(crate) fn write_file(&self, data_directory: &Path) -> anyhow::Result<()> {
        let path = data_directory.join(FILE_NAME);
        let write = || {
            let file = NamedTempFile::new_in(data_directory)?;
            serde_json::to_writer(&file, self)?;
            file.persist(&path)?;
            anyhow::Ok(())
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

const FILE_NAME: &str = "admin.json";
