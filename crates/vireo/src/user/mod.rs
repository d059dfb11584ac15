//! Commands for the user of an account.

use crate::Context;

#[derive(clap::Subcommand)]
pub(crate) enum Command {}

pub(crate) async fn run_command(command: Command, _context: &Context) -> anyhow::Result<()> {
    match command {}
}
