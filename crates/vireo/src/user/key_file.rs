//! Passphrases and the files of exported keys.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

#[derive(clap::Args)]
pub(crate) struct PassphraseOption {
    /// Read the passphrase from the first line of this file instead of prompting
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

impl PassphraseOption {
    pub(super) fn read(&self, needs_confirmation: bool) -> Result<String> {
        if let Some(path) = &self.passphrase_file {
            let text = read_text_file(path)?;
            return Ok(text
                .trim_start_matches('\u{feff}')
                .lines()
                .next()
                .unwrap_or_default()
                .to_owned());
        }
        let prompt = |text| {
            rpassword::prompt_password(text)
                .context("cannot prompt for a passphrase; pass --passphrase-file")
        };
        let passphrase = prompt("Passphrase: ")?;
        ensure!(
            !needs_confirmation || prompt("Repeat it: ")? == passphrase,
            "the passphrases differ"
        );
        Ok(passphrase)
    }
}

pub(super) fn read_text_file(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))
}

/// Writes `line` to a new file that only its owner can read.
pub(super) fn write_private_file(path: &Path, line: &str) -> Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| writeln!(file, "{line}").and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot create {path:?}"))
}
