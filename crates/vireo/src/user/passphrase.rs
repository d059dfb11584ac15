//! The passphrase of an exported key.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use vireo_config::read_text_file;

#[derive(clap::Args)]
pub(crate) struct PassphraseOption {
    /// Read the passphrase from the first line of this file instead of prompting
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

impl PassphraseOption {
    pub(super) fn read(&self, needs_confirmation: bool) -> Result<String> {
        if let Some(path) = &self.passphrase_file {
            return Ok(read_text_file(path)?.lines().next().unwrap_or_default().to_owned());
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
