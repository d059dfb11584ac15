//! Subcommands of `vireo directory`, except `run`.

mod administration;
mod repair;
mod setup;
mod takeover;

use std::path::PathBuf;

use anyhow::Result;
use vireo_protocol::{Domain, RelayId};

pub(crate) use self::administration::Administrator;
use crate::Context;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Found a federation: write its key, its public file and the files of each directory node
    Init(setup::InitOptions),
    /// Write the files of one more node, which joins when it starts
    AddNode(setup::AddNodeOptions),
    /// Remove a node from the directory, and give the others a new member key
    RemoveNode {
        /// The node's address, as `status` shows it
        address: String,
        #[command(flatten)]
        node: NodeOption,
    },
    /// Give the running nodes a new member key, without which nobody joins or administers
    ReplaceKey(NodeOption),
    /// Show the directory's nodes and its leader
    Status(NodeOption),
    /// List the federation's relays
    Relays(NodeOption),
    /// Print every administrative decision, oldest first
    Log(NodeOption),
    /// Admit a relay to the federation, or reopen one that a drain has closed
    Admit {
        #[command(flatten)]
        target: RelayOption,
        /// The domain under which the relay grants addresses, such as relay.example
        #[arg(long)]
        domain: Option<Domain>,
    },
    /// Admit the cells of a fleet that have never been admitted
    AdmitFleet {
        /// The fleet-record.toml from the fleet's operator
        file: PathBuf,
        /// The domain under which the new cells grant addresses
        #[arg(long)]
        domain: Option<Domain>,
        #[command(flatten)]
        node: NodeOption,
    },
    /// Withdraw a relay's admission, so that it gets no further lease
    Revoke(RelayOption),
    /// Move the accounts of a silent relay off its mirror now, without waiting for takeover_delay
    TakeOver {
        #[command(flatten)]
        target: RelayOption,
        /// The relay that gets the keys and moves the accounts; by default one of the mirrors
        #[arg(long, value_name = "RELAY")]
        exporter: Option<RelayId>,
    },
    /// List the silent relays and the takeovers, with their progress
    Takeovers(NodeOption),
    /// Declare that a silent relay's disk, one of its mirrors, or all of them will never return
    DeclareLost {
        #[command(flatten)]
        target: RelayOption,
        #[command(flatten)]
        loss: takeover::LossOptions,
        /// Confirm that saved messages are lost if the declaration is false
        #[arg(long, required = true)]
        yes: bool,
        /// With --with-mirrors: continue although a running mirror holds the relay's accounts
        #[arg(long, conflicts_with_all = ["disk", "mirror"])]
        discard_accounts: bool,
    },
    /// Write a federation file with the addresses of the current nodes
    Export {
        /// The file to create
        file: PathBuf,
        #[command(flatten)]
        node: NodeOption,
    },
    /// Make the running node write a consistent copy of its store
    Backup {
        /// The directory to create, on the node's machine
        output_directory: PathBuf,
        #[command(flatten)]
        node: NodeOption,
    },
    /// Show the relays for which a restored or restarted directory waits before it decides again
    Repair {
        /// After a restore in which no relay has kept its disk: the backup lists all relays
        #[arg(long, group = "action", requires = "yes")]
        confirm_relays: bool,
        /// After a restart of all nodes: continue, because their disks are not old copies
        #[arg(long, group = "action", requires = "yes")]
        confirm_current: bool,
        /// Confirm the other option
        #[arg(long, requires = "action")]
        yes: bool,
        #[command(flatten)]
        node: NodeOption,
    },
    /// Make this stopped node the only voter, after a majority of the voters is permanently lost
    ForceBootstrap {
        /// Confirm that the directory decides nothing until the relays have repaired it
        #[arg(long, required = true)]
        yes: bool,
        #[command(flatten)]
        node: NodeOption,
    },
}

#[derive(clap::Args)]
pub(crate) struct NodeOption {
    /// Configuration file of a directory node
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct RelayOption {
    /// The relay's id, as `vireo relay init` prints it
    relay: RelayId,
    #[command(flatten)]
    node: NodeOption,
}

pub(crate) async fn run_command(command: Command, context: &Context) -> Result<()> {
    let output = context.output;
    let connect = |node: NodeOption| Administrator::new(&node.config, output);
    match command {
        Command::Init(options) => setup::create_federation(options, output),
        Command::AddNode(options) => setup::add_node(options, output),
        Command::RemoveNode { address, node } => connect(node)?.remove_node(address).await,
        Command::ReplaceKey(node) => connect(node)?.replace_key().await,
        Command::Status(node) => connect(node)?.print_status().await,
        Command::Relays(node) => connect(node)?.print_relays().await,
        Command::Log(node) => connect(node)?.print_audit_log().await,
        Command::Admit { target: RelayOption { relay, node }, domain } => {
            connect(node)?.admit_relay(relay, domain).await
        }
        Command::AdmitFleet { file, domain, node } => {
            connect(node)?.admit_fleet(&file, domain).await
        }
        Command::Revoke(RelayOption { relay, node }) => connect(node)?.revoke_relay(relay).await,
        Command::TakeOver { target, exporter } => {
            connect(target.node)?.start_takeover(target.relay, exporter).await
        }
        Command::Takeovers(node) => connect(node)?.print_takeovers().await,
        Command::DeclareLost { target, loss, yes: _, discard_accounts } => {
            connect(target.node)?.declare_loss(target.relay, loss, discard_accounts).await
        }
        Command::Export { file, node } => connect(node)?.export_federation(&file).await,
        Command::Backup { output_directory, node } => {
            connect(node)?.write_backup(&output_directory).await
        }
        Command::Repair { confirm_relays: true, node, .. } => connect(node)?.confirm_relays().await,
        Command::Repair { confirm_current: true, node, .. } => {
            connect(node)?.confirm_history().await
        }
        Command::Repair { node, .. } => connect(node)?.print_repair().await,
        Command::ForceBootstrap { node, yes: _ } => setup::force_bootstrap(&node.config, output),
    }
}
