//! Commands for the operator of a relay.

use crate::Context;

#[derive(clap::Subcommand)]
pub(crate) enum Command {}

pub(crate) async fn run_command(command: Command, _context: &Context) -> anyhow::Result<()> {
    match command {}
}

#[derive(clap::Subcommand)]
pub(crate) enum RelayCommand {}

pub(crate) async fn run_relay_command(
    command: RelayCommand,
    _context: &Context,
) -> anyhow::Result<()> {
    match command {}
}
