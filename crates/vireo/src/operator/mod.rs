//! Commands for the operator of a relay.

mod account_argument;
mod accounts;
mod backup;
mod data_directory;
mod decommission;
mod defer_takeover;
pub(crate) mod dependents;
pub(crate) mod doctor;
mod drain;
pub(crate) mod health;
mod init;
mod invites;
mod mirror;
mod moderation;
mod node;
mod queue;
mod replication;
pub(crate) mod table;

use std::path::PathBuf;

use anyhow::Result;
use vireo_protocol::{MessageKey, RelayId};

use self::account_argument::AccountArgument;
use self::node::Node;
use crate::Context;
use crate::error::CodedError;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Inspect and control a relay node on this machine
    Admin {
        /// Configuration file of the node
        #[arg(long, global = true, env = "VIREO_CONFIG", value_name = "FILE")]
        config: Option<PathBuf>,
        #[command(subcommand)]
        command: AdminCommand,
    },
}

#[derive(clap::Subcommand)]
pub(crate) enum AdminCommand {
    /// Show the node's state and totals
    Status,
    /// List peers with their backlog, oldest message, next retry and last error
    Peers,
    /// Tabulate queued messages by peer and age
    Queue,
    /// List the flows that have queued messages
    Flows {
        /// List only the flows to this relay
        #[arg(long)]
        peer: Option<RelayId>,
        /// Maximum number of flows
        #[arg(long, default_value_t = 100)]
        limit: usize,
    },
    /// Retry a peer now, or every unreachable peer
    Retry {
        /// The peer's relay id
        peer: Option<RelayId>,
    },
    /// Hold the messages to a peer, also across restarts, until `resume`
    Pause {
        /// The peer's relay id
        peer: RelayId,
    },
    /// Resume a paused peer
    Resume {
        /// The peer's relay id
        peer: RelayId,
    },
    /// Show where an outgoing message is, and why
    Message {
        /// The sending account
        sender: AccountArgument,
        /// The message's key
        message_key: MessageKey,
    },
    /// List the accounts that are arriving or leaving
    Moves,
    /// List the hosted accounts, or show one
    Accounts {
        /// The account's id or address
        account: Option<AccountArgument>,
    },
    /// Permanently replace unreadable timeline entries with `reset` entries, so that the account can move
    DiscardEntries {
        /// The account's id or address
        account: AccountArgument,
        /// The first unreadable position, which `accounts` and `drain` report after a failed move
        position: u64,
    },
    #[command(flatten)]
    Moderation(moderation::Command),
    /// Apply the configuration file's limits, lists and certificate without a restart
    Reload,
    /// Create, list and revoke invite codes
    #[command(subcommand, alias = "invites")]
    Invite(invites::Command),
    /// Show and change the nodes of a replicated relay
    #[command(subcommand)]
    Replication(replication::Command),
    /// Give up on a mirror; `status` shows the mirrors
    #[command(subcommand)]
    Mirror(mirror::Command),
    /// Check keys, disk, mirrors, directory, clock, reachability and TLS, and say how to fix each finding
    Doctor,
    /// Close the relay to new accounts for good, and move every account to other relays
    Drain(drain::Options),
    /// Keep the accounts from being moved away during a planned outage
    DeferTakeover(defer_takeover::Options),
    /// Print the link to the dashboard
    Dashboard,
    /// Copy the node's data while it runs
    Backup {
        /// The directory to create
        output_directory: PathBuf,
    },
}

pub(crate) async fn run_command(command: Command, context: &Context) -> Result<()> {
    let Command::Admin { config, command } = command;
    let detail = "name the node's configuration file with --config FILE or VIREO_CONFIG";
    let config_path = config.ok_or_else(|| CodedError::new("usage", detail))?;
    let node = &Node::load(&config_path, context.output)?;
    match command {
        AdminCommand::Status => node.print_status().await,
        AdminCommand::Peers => queue::print_peers(node).await,
        AdminCommand::Queue => queue::print_queue(node).await,
        AdminCommand::Flows { peer, limit } => queue::print_flows(node, peer, limit).await,
        AdminCommand::Retry { peer: None } => queue::retry_unreachable_peers(node).await,
        AdminCommand::Retry { peer: Some(peer) } => queue::control_peer(node, peer, "retry").await,
        AdminCommand::Pause { peer } => queue::control_peer(node, peer, "pause").await,
        AdminCommand::Resume { peer } => queue::control_peer(node, peer, "resume").await,
        AdminCommand::Message { sender, message_key } => {
            queue::print_message(node, sender.resolve_id(node).await?, message_key).await
        }
        AdminCommand::Moves => accounts::print_moves(node).await,
        AdminCommand::Accounts { account } => {
            let account = AccountArgument::resolve_optional_id(account, node).await?;
            accounts::print_accounts(node, account).await
        }
        AdminCommand::DiscardEntries { account, position } => {
            accounts::discard_entries(node, account.resolve_id(node).await?, position).await
        }
        AdminCommand::Moderation(command) => moderation::run_command(node, command).await,
        AdminCommand::Reload => node.reload_config().await,
        AdminCommand::Invite(command) => invites::run_command(node, command).await,
        AdminCommand::Drain(options) => drain::run_command(node, options).await,
        AdminCommand::DeferTakeover(options) => defer_takeover::run_command(node, options).await,
        AdminCommand::Replication(command) => replication::run_command(node, command).await,
        AdminCommand::Mirror(command) => mirror::run_command(node, command).await,
        AdminCommand::Doctor => doctor::run_checks(node).await,
        AdminCommand::Dashboard => node.print_dashboard_url().await,
        AdminCommand::Backup { output_directory } => node.write_backup(&output_directory).await,
    }
}

#[derive(clap::Subcommand)]
pub(crate) enum RelayCommand {
    /// Write the key and the configuration of a new relay
    Init(init::Options),
    /// Replace the store of a stopped node with a backup, and keep the copies of other relays
    Restore(backup::Options),
    /// After a rollback, replace the relay's key and data so that its accounts can recover
    Reset(decommission::Options),
    /// Leave the federation permanently, after a drain
    Decommission(decommission::Options),
}

pub(crate) async fn run_relay_command(command: RelayCommand, context: &Context) -> Result<()> {
    match command {
        RelayCommand::Reset(options) => decommission::reset_relay(options, context.output).await,
        RelayCommand::Decommission(options) => {
            decommission::decommission_relay(options, context.output).await
        }
        RelayCommand::Restore(options) => backup::restore_backup(options, context.output),
        RelayCommand::Init(options) => init::write_relay_files(options, context.output),
    }
}
