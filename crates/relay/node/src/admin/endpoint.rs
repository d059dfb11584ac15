//! The file that tells local clients where the admin API listens.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::Context;
use serde::{Deserialize, Serialize};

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

    pub(crate) fn write_file(&self, data_directory: &Path) -> anyhow::Result<()> {
        let path = data_directory.join(FILE_NAME);
        self.overwrite_file(&path).with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reuses the file's block, so that a restart needs no free space. Only the owner can read it.
    fn overwrite_file(&self, path: &Path) -> io::Result<()> {
        let content = serde_json::to_vec(self)?;
        let mut file =
            File::options().write(true).create(true).truncate(false).mode(FILE_MODE).open(path)?;
        file.set_permissions(Permissions::from_mode(FILE_MODE))?;
        file.write_all(&content)?;
        file.set_len(content.len() as u64)
    }
}

const FILE_NAME: &str = "admin.json";
const FILE_MODE: u32 = 0o600;
