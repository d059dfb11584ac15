//! Groups as UniFFI types, and the calls that change them.

use vireo_client::{self as client, ExpiryReason, GroupChangeKind, GroupStatus};

use crate::addresses::resolve_accounts;
use crate::messages::{SentStatus, convert_status};
use crate::records::parse_text;
use crate::{Client, Result};

/// A call that changes a group first reads the timeline, and waits until the home has saved the change for each
/// reachable member. Pass a group's id to `send`, `read_conversation` and the other calls in place of an account's.
#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Creates a group that this account owns, invites up to 999 `members`, and returns its id.
    async fn create_group(&self, name: String, members: Vec<String>) -> Result<String> {
        self.0
            .run_call(|client| async move {
                Ok(client
                    .create_group(&name, &resolve_accounts(&client, members).await?)
                    .await?
                    .to_string())
            })
            .await
    }

    /// Accepts an invitation on every device of this account, which can then send to the group.
    async fn accept_group(&self, group: String) -> Result<()> {
        self.0
            .run_call(|client| async move { Ok(client.accept_group(parse_text(&group)?).await?) })
            .await
    }

    /// Leaves a group, or declines its invitation. The owner cannot leave.
    async fn leave_group(&self, group: String) -> Result<()> {
        self.0
            .run_call(|client| async move { Ok(client.leave_group(parse_text(&group)?).await?) })
            .await
    }

    /// Invites `accounts`, as an admin. They get no earlier message.
    async fn add_members(&self, group: String, accounts: Vec<String>) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client
                    .add_members(parse_text(&group)?, &resolve_accounts(&client, accounts).await?)
                    .await?)
            })
            .await
    }

    /// Removes `accounts`, as an admin. Only the owner can remove an admin.
    async fn remove_members(&self, group: String, accounts: Vec<String>) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client
                    .remove_members(
                        parse_text(&group)?,
                        &resolve_accounts(&client, accounts).await?,
                    )
                    .await?)
            })
            .await
    }

    /// Makes the members `admins` the only admins besides the owner, as the owner. Needs the account key.
    async fn set_admins(&self, group: String, admins: Vec<String>) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client
                    .set_admins(parse_text(&group)?, &resolve_accounts(&client, admins).await?)
                    .await?)
            })
            .await
    }

    /// Returns this device's view of a group, without the network.
    async fn get_group(&self, group: String) -> Result<Group> {
        self.0
            .run_call(
                |client| async move { Ok(client.get_group(parse_text(&group)?).await?.into()) },
            )
            .await
    }

    /// Lists the groups by name, with invitations and former groups, without the network.
    async fn list_groups(&self) -> Result<Vec<Group>> {
        self.0
            .run_call(|client| async move {
                Ok(client.list_groups().await?.into_iter().map(Group::from).collect())
            })
            .await
    }

    /// Lists the status of a message for each member, on the device that has sent it to a group.
    async fn list_member_outcomes(&self, message_id: String) -> Result<Vec<MemberOutcome>> {
        self.0
            .run_call(|client| async move {
                let outcomes = client.list_member_outcomes(parse_text(&message_id)?).await?;
                Ok(outcomes.into_iter().map(MemberOutcome::from).collect())
            })
            .await
    }
}

/// This device's view of a group.
#[derive(uniffi::Record)]
pub(crate) struct Group {
    id: String,
    name: String,
    owner: String,
    /// Starting with the owner.
    admins: Vec<String>,
    /// Starting with the owner.
    members: Vec<String>,
    status: GroupStatus,
}

impl From<client::Group> for Group {
    fn from(group: client::Group) -> Self {
        Self {
            id: group.id.to_string(),
            name: group.name,
            owner: group.owner.to_string(),
            admins: group.admins.iter().map(ToString::to_string).collect(),
            members: group.members.iter().map(ToString::to_string).collect(),
            status: group.status,
        }
    }
}

/// This account's relation to a group. An invited account gets its messages, and sends none.
#[uniffi::remote(Enum)]
pub enum GroupStatus {
    Invited,
    Member,
    Removed,
}

/// What `author` has done to `account`.
#[derive(uniffi::Record)]
pub(crate) struct GroupChange {
    author: String,
    account: String,
    kind: GroupChangeKind,
}

impl From<client::GroupChange> for GroupChange {
    fn from(client::GroupChange { author, account, kind }: client::GroupChange) -> Self {
        Self { author: author.to_string(), account: account.to_string(), kind }
    }
}

/// `Disputed` means that the author sends the account nothing until an admin adds it again.
#[uniffi::remote(Enum)]
pub enum GroupChangeKind {
    Added,
    Removed,
    Left,
    Promoted,
    Demoted,
    Disputed,
}

/// What has become of a message to a group for one member.
#[derive(uniffi::Record)]
pub(crate) struct MemberOutcome {
    account: String,
    /// The key of the member's envelope; `None` while it waits for the member's keys.
    key: Option<String>,
    status: SentStatus,
    /// Set for the status `Expired`.
    reason: Option<ExpiryReason>,
    /// The cause of the status `Refused` or `Unreadable`.
    detail: Option<String>,
}

impl From<client::MemberOutcome> for MemberOutcome {
    fn from(outcome: client::MemberOutcome) -> Self {
        let (status, reason, detail) = convert_status(outcome.status);
        let (account, key) = (outcome.account.to_string(), outcome.key.map(|key| key.to_string()));
        Self { account, key, status, reason, detail }
    }
}
