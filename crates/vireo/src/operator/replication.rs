//! Commands that manage a relay's replication group.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;
use vireo_protocol::directory::Consistency;
use vireo_protocol::mirror::MirrorAddress;
use vireo_replication::{
    Bootstrap, Member, NotReady, ReplicationConfig, Role, Status, request_bootstrap,
};

use super::decommission::create_directory_client;
use super::dependents::{describe_needed_mirror, list_dependent_relays};
use super::node::Node;
use super::table::print_table;
use crate::error::CodedError;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the relay's nodes and their roles
    Status,
    /// Apply a newly added `[replication]` section to a running single node, so that others can join
    Enable,
    /// Remove a node; a removed node joins again if it is restarted
    Remove {
        /// The node's address, as `status` shows it
        address: String,
    },
    /// Make another voter the leader
    Transfer {
        /// The node's address, as `status` shows it
        address: String,
    },
    /// Make this stopped node the only voter, after a majority of the voters is permanently lost
    ForceBootstrap {
        /// Confirm that commits which this node never received are lost
        #[arg(long, required = true)]
        yes: bool,
    },
}

pub(super) async fn run_command(node: &Node, command: Command) -> Result<()> {
    let (result, text) = match command {
        Command::Status => return print_members(node).await,
        Command::Enable => {
            let config = get_config(node)?;
            // The file may have changed since the start of the node.
            if node.config.mirror.enabled || node.get_status().await?.mirror.is_some() {
                check_mirrored_conversion(node, config).await?;
            }
            node.post::<()>("/replication/enable", config).await?;
            let text = "Replication is enabled. Start the other nodes with empty data directories. \
                        A relay that had a mirror serves again once one of them has caught up.";
            (json!({ "leader": config.address }), text.to_owned())
        }
        Command::Remove { address } => return remove_member(node, &address).await,
        Command::Transfer { address } => {
            node.post::<()>("/replication/transfer", &address).await?;
            (json!({ "leader": address }), format!("{address} is the leader."))
        }
        Command::ForceBootstrap { yes: _ } => {
            let address = &get_config(node)?.address;
            request_bootstrap(&node.config.data_directory, Bootstrap::Forced)?;
            let text = "Start this node, then start the other nodes with empty data directories.";
            (json!({ "bootstrap": address }), text.to_owned())
        }
    };
    node.output.print_result(&result, text)
}

/// A mirrored relay serves again only with a second voter and a new lease, and no command undoes `enable`.
async fn check_mirrored_conversion(node: &Node, config: &ReplicationConfig) -> Result<()> {
    let detail = "replication.peers must name another voter, because a group has no mirror; nothing was changed";
    ensure!(
        config.peers.iter().any(|peer| *peer != config.address),
        CodedError::new("usage", detail)
    );
    let (client, relay) = create_directory_client(&node.config)?;
    let result = client.read_relay(relay, Consistency::Linearizable).await;
    result.context("the new group needs a lease from the directory; nothing was changed")?;
    // The conversion ends the backfill, so the copy would stay incomplete.
    let start_time = Instant::now();
    while let Some(status) = node.get_status().await?.mirror
        && status.mirrors.iter().any(|mirror| !mirror.is_complete)
    {
        ensure!(
            start_time.elapsed() < COPY_TIMEOUT,
            "the mirror's copy is incomplete; nothing was changed. Repeat the command once `vireo admin status` shows `protected`"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// The removal needs no directory. Only the advice about the node's mirror does.
async fn remove_member(node: &Node, address: &str) -> Result<()> {
    let (client, relay) = create_directory_client(&node.config)?;
    let Status { members, .. } = node.get("/replication", &()).await?;
    let others = members.into_iter().filter(|member| member.address != address);
    let services = Vec::from_iter(others.flat_map(|member| member.service_addresses));
    // A register can name the node by an earlier address.
    let is_mirror =
        |mirror: &MirrorAddress| mirror.key == relay && !services.contains(&mirror.address);
    node.post::<()>("/replication/remove", &address).await?;
    let dependents = list_dependent_relays(&client, is_mirror, None, &[], false).await;
    let exception = match &dependents {
        Ok(relays) => describe_needed_mirror(relays),
        Err(error) => format!(", but keep mirror/, which other relays may need: {error:#}"),
    };
    node.output.print_result(
        &json!({ "removed": address, "mirrored_relays": dependents.ok() }),
        format_args!("Removed {address}. Stop its process and delete its files{exception}."),
    )
}

#[derive(Serialize)]
struct MemberRow<'a> {
    #[serde(flatten)]
    member: &'a Member,
    leader: bool,
}

async fn print_members(node: &Node) -> Result<()> {
    let status: Status = node.get("/replication", &()).await?;
    let create_row = |member| MemberRow { member, leader: status.leader.as_ref() == Some(member) };
    let rows = Vec::from_iter(status.members.iter().map(create_row));
    if !status.is_ready {
        node.output.print_note("This node has not caught up; its log names what it waits for.");
    }
    let empty_text = match status.is_replicated {
        true => "The members are not known yet.",
        false => "This relay is a single node.",
    };
    print_table(node.output, &rows, empty_text, &["ADDRESS", "ROLE", "URL"], |row| {
        let role = match row.member.role {
            _ if row.leader => "leader",
            Role::Voter => "voter",
            Role::ReadReplica => "read_replica",
        };
        let url = row.member.service_addresses.first().cloned().unwrap_or_default();
        vec![row.member.address.clone(), role.to_owned(), url]
    })?;
    let has_quorum = status.check_readiness() != Err(NotReady::NoQuorum);
    ensure!(has_quorum, CodedError::new("no_quorum", NotReady::NoQuorum));
    Ok(())
}

fn get_config(node: &Node) -> Result<&ReplicationConfig, CodedError> {
    let detail = "the configuration file has no [replication] section; see docs/replication.md";
    node.config.replication.as_ref().ok_or_else(|| CodedError::new("usage", detail))
}

/// Covers the copy of a small store after a switch of mirrors.
const COPY_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
