//! `vireo fleet`: commands for the operator of many machines.

mod admin;
mod doctor;
mod init;
mod machines;
mod rebalance;
mod retirement;
mod services;
mod status;

use std::path::PathBuf;

use anyhow::Result;
use vireo_fleet::{Fleet, FleetError};

use crate::error::CodedError;
use crate::output::Output;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The fleet's configuration file, beside its key and its plan
    #[arg(
        long,
        global = true,
        env = "VIREO_FLEET_CONFIG",
        value_name = "FILE",
        default_value = "fleet/fleet.toml"
    )]
    config: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the key and the configuration of a new fleet
    Init(init::Options),
    /// Run the agent of this machine in the foreground; its nodes keep running when it ends
    Agent(services::AgentOptions),
    /// Run the controller in the foreground; the fleet keeps serving when it ends
    Run,
    /// Add a machine on which an agent runs
    AddMachine(machines::AddOptions),
    /// Move the nodes of a machine to the others, and forget it
    RemoveMachine(machines::RemoveOptions),
    /// Move accounts until all cells have about as many; also adds and retires cells
    Rebalance(rebalance::Options),
    /// Show the machines and the cells
    Status {
        /// First wait until the controller has nothing left to do
        #[arg(long)]
        wait: bool,
    },
    /// Check the machines, the cells and every node, and say how to fix each finding
    Doctor,
    /// Run a command of `vireo admin` on the leader of every cell; `invite` on the first cell only
    Admin(admin::Options),
}

impl Arguments {
    /// Returns whether the command runs until it is stopped, and so logs like a node.
    pub fn is_service(&self) -> bool {
        matches!(self.command, Command::Agent(_) | Command::Run)
    }
}

pub(crate) async fn run_command(arguments: Arguments, output: Output) -> Result<()> {
    dispatch_command(arguments, output).await.map_err(|error| match error.downcast_ref() {
        Some(FleetError::InUse(_)) => CodedError::new("in_use", error).into(),
        Some(FleetError::OutdatedPlan(_)) => CodedError::new("outdated_plan", error).into(),
        None if error.is::<vireo_config::ConfigError>() => {
            CodedError::new("invalid_config", format!("{error:#}")).into()
        }
        None => error,
    })
}

async fn dispatch_command(Arguments { config, command }: Arguments, output: Output) -> Result<()> {
    let open_fleet = || Fleet::open(&config);
    match command {
        Command::Init(options) => init::write_fleet_files(options, output),
        Command::Agent(options) => services::run_agent(options, output).await,
        Command::Run => services::run_controller(&open_fleet()?, output).await,
        Command::AddMachine(options) => {
            machines::add_machine(&open_fleet()?, options, output).await
        }
        Command::RemoveMachine(options) => {
            machines::remove_machine(&open_fleet()?, options, output).await
        }
        Command::Rebalance(options) => {
            rebalance::run_command(&open_fleet()?, options, output).await
        }
        Command::Status { wait } => status::print_status(&open_fleet()?, wait, output).await,
        Command::Doctor => doctor::run_checks(&open_fleet()?, output).await,
        Command::Admin(options) => admin::run_command(&open_fleet()?, options, output).await,
    }
}
