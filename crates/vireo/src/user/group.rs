//! `vireo group`.

use anyhow::Result;
use serde_json::json;
use vireo_client::{AccountId, Client, Error, GroupId, GroupStatus, MessageId};

use super::contact::Contacts;
use super::conversation::add_status_fields;
use super::{Invocation, Subcommands};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create a group that this account owns, and invite its first members
    Create {
        /// Name that the members see (at most 256 bytes)
        name: String,
        /// Account id, address or contact name of a member; may be repeated
        #[arg(long, value_name = "ACCOUNT", num_args = 1..)]
        member: Vec<String>,
    },
    /// Accept an invitation, after which this account can send to the group
    Accept {
        /// Group id
        group: GroupId,
    },
    /// Leave a group, or decline its invitation
    Leave {
        /// Group id
        group: GroupId,
    },
    /// Invite accounts, as an admin
    Add(MemberArguments),
    /// Remove members, as an admin
    Remove(MemberArguments),
    /// Replace the admins, as the owner
    Admins {
        /// Group id
        group: GroupId,
        /// Account ids, addresses or contact names of all admins besides the owner
        accounts: Vec<String>,
    },
    /// List the groups and invitations
    List {
        /// Print only what the profile has stored, without waiting for the home
        #[arg(long)]
        offline: bool,
    },
    /// Print a group and its members
    Show {
        /// Group id
        group: GroupId,
        /// Print only what the profile has stored, without waiting for the home
        #[arg(long)]
        offline: bool,
    },
    /// Print the status of a message for each member, on the device that has sent it
    Status {
        /// Id printed by `vireo conversation GROUP --ids`, or as `message_id` with --json
        id: MessageId,
    },
}

#[derive(clap::Args)]
pub(crate) struct MemberArguments {
    /// Group id
    group: GroupId,
    /// Account ids, addresses or contact names
    #[arg(required = true)]
    accounts: Vec<String>,
}

pub(super) async fn run_command(
    subcommands: Subcommands<Command>,
    invocation: &Invocation,
) -> Result<()> {
    let client = invocation.open_client().await?;
    let names = match &subcommands.command {
        Command::Create { member: accounts, .. }
        | Command::Add(MemberArguments { accounts, .. })
        | Command::Remove(MemberArguments { accounts, .. })
        | Command::Admins { accounts, .. } => &accounts[..],
        _ => &[],
    };
    let contacts = Contacts::load_for(invocation, client, names).await?;
    let resolve_accounts = |names: &[String]| {
        names.iter().map(|name| contacts.resolve_account(name)).collect::<Result<Vec<_>>>()
    };
    let goal = "the home's answer (a change that is in the outbox is sent by a later command)";
    let group = match subcommands.command {
        Command::Create { name, member } => {
            invocation
                .wait_for(goal, client.create_group(&name, &resolve_accounts(&member)?))
                .await?
        }
        Command::Accept { group } => {
            wait_for_invitation(invocation, client, group).await?;
            invocation.wait_for(goal, client.accept_group(group)).await.map(|()| group)?
        }
        Command::Leave { group } => {
            invocation.wait_for(goal, client.leave_group(group)).await.map(|()| group)?
        }
        Command::Add(MemberArguments { group, accounts }) => {
            invocation
                .wait_for(goal, client.add_members(group, &resolve_accounts(&accounts)?))
                .await?;
            group
        }
        Command::Remove(MemberArguments { group, accounts }) => {
            invocation
                .wait_for(goal, client.remove_members(group, &resolve_accounts(&accounts)?))
                .await?;
            group
        }
        Command::Admins { group, accounts } => {
            invocation
                .wait_for(goal, client.set_admins(group, &resolve_accounts(&accounts)?))
                .await?;
            group
        }
        Command::List { offline } => {
            synchronize_unless_offline(invocation, client, offline).await?;
            let groups = client.list_groups().await?;
            return groups.iter().try_for_each(|group| print_group(invocation, group, &[]));
        }
        Command::Show { group, offline } => {
            synchronize_unless_offline(invocation, client, offline).await?;
            let group = client.get_group(group).await?;
            contacts.load_addresses(client, group.members.iter().copied()).await?;
            let describe_member = |account: &AccountId| {
                let role = match (*account == group.owner, group.admins.contains(account)) {
                    (true, _) => "owner",
                    (_, true) => "admin",
                    _ => "member",
                };
                format!("\n  {role:<6}  {}", contacts.format_account(*account))
            };
            return print_group(
                invocation,
                &group,
                &Vec::from_iter(group.members.iter().map(describe_member)),
            );
        }
        Command::Status { id } => {
            invocation.wait_for("the home", client.refresh_outcomes()).await?;
            let lines = client.list_member_outcomes(id).await?.into_iter().map(|outcome| {
                let mut value = json!({ "account": outcome.account, "message_key": outcome.key });
                let status = add_status_fields(&mut value, outcome.status);
                (Some(value), format!("{}  {status}", contacts.format_account(outcome.account)))
            });
            return invocation.output.print_results(lines);
        }
    };
    print_group(invocation, &client.get_group(group).await?, &[])
}

/// A script may accept an invitation that the inviter's home has saved and not delivered yet.
async fn wait_for_invitation(
    invocation: &Invocation,
    client: &Client,
    group: GroupId,
) -> Result<()> {
    let mut timeline = client.stream_timeline(Some(client.get_history_cursor().await?));
    let wait = async {
        while !client.get_group(group).await.is_ok_and(|group| group.status != GroupStatus::Removed)
        {
            timeline.next_entries().await?;
        }
        Ok::<_, Error>(())
    };
    let wait = async { tokio::time::timeout(INVITATION_TIMEOUT, wait).await.unwrap_or(Ok(())) };
    invocation.wait_for("the invitation", wait).await
}

async fn synchronize_unless_offline(
    invocation: &Invocation,
    client: &Client,
    is_offline: bool,
) -> Result<()> {
    if !is_offline {
        invocation.wait_for("the home (try --offline)", client.synchronize()).await?;
    }
    Ok(())
}

fn print_group(
    invocation: &Invocation,
    group: &vireo_client::Group,
    member_lines: &[String],
) -> Result<()> {
    let vireo_client::Group { id, name, owner, admins, members, status, .. } = group;
    let value = json!({ "group": id, "name": name, "status": status, "owner": owner, "admins": admins, "members": members });
    let status = match status {
        GroupStatus::Invited => "invited",
        GroupStatus::Member => "member",
        GroupStatus::Removed => "removed",
    };
    let text = format_args!(
        "{id}  {status:<7}  {:>4} members  {name}{}",
        members.len(),
        member_lines.concat()
    );
    invocation.output.print_result(&value, text)
}

const INVITATION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
