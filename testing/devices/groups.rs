//! The groups of a scenario, and their messages. They are sent besides the others, whose checks they therefore do
//! not weaken.
//!
//! Every account is a member of the first group. The second has a *guest*, which is added once and removed once.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_client::{AccountId, Client, Draft, Error, GroupId, GroupStatus, Result, SentStatus};

use crate::history::{MAX_MESSAGES, Phase};

#[derive(Clone, Default)]
pub struct GroupHistory {
    pub ids: Vec<GroupId>,
    pub messages: Vec<GroupMessage>,
    /// When a device was first told to add the guest.
    pub addition_issued_at: Option<Duration>,
    pub is_guest_added: bool,
}

#[derive(Clone)]
pub struct GroupMessage {
    pub group_index: usize,
    pub run_index: usize,
    pub phase: Phase,
    pub issued_at: Duration,
    /// When `send` returned.
    pub saved_at: Option<Duration>,
}

/// What one device has of the groups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupState {
    /// The members of each group that it knows.
    pub members: Vec<(GroupId, Vec<AccountId>)>,
    /// The status of each message of this device for each member.
    pub outcomes: Vec<(usize, AccountId, SentStatus)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupCall {
    Create(Vec<AccountId>),
    /// Accepts the invitation first, if there is one.
    Send(GroupId, usize),
    Add(GroupId, AccountId),
    Remove(GroupId, AccountId),
}

/// Returns the group, or `None` if this device does not know it or its account is no member.
pub async fn run_group_call(client: &Client, call: &GroupCall) -> Result<Option<GroupId>> {
    let run_call = async || match *call {
        GroupCall::Create(ref members) => client.create_group("scenario", members).await,
        GroupCall::Send(group, index) => {
            if client.get_group(group).await?.status == GroupStatus::Invited {
                client.accept_group(group).await?;
            }
            client.send(Draft::to_group(group, build_content(index))).await.map(|_| group)
        }
        GroupCall::Add(group, account) => {
            client.add_members(group, &[account]).await.map(|()| group)
        }
        GroupCall::Remove(group, account) => {
            client.remove_members(group, &[account]).await.map(|()| group)
        }
    };
    match run_call().await {
        Err(Error::UnknownGroup(_) | Error::NotPermitted(_)) => Ok(None),
        // The account was removed while the message was queued.
        Err(Error::Refused(error)) if error.detail.contains("no longer a member") => Ok(None),
        result => result.map(Some),
    }
}

pub async fn inspect_groups(client: &Client) -> Result<GroupState> {
    let mut state = GroupState::default();
    for group in client.list_groups().await? {
        for message in client.read_conversation(group.id, None, usize::MAX).await? {
            if let (Some(index), Ok(outcomes)) = (
                parse_group_content(&message.content),
                client.list_member_outcomes(message.id).await,
            ) {
                state.outcomes.extend(
                    outcomes.iter().map(|outcome| (index, outcome.account, outcome.status)),
                );
            }
        }
        state.members.push((group.id, group.members));
    }
    Ok(state)
}

/// Returns the index of the message to a group with exactly this plaintext.
pub fn parse_group_content(content: &[u8]) -> Option<usize> {
    let index = str::from_utf8(content).ok()?.strip_prefix(MARKER)?.get(..4)?.parse().ok()?;
    (content == build_content(index)).then_some(index)
}

/// It has the length of a revised message, which is that of no other.
pub fn build_content(index: usize) -> Vec<u8> {
    format!("{MARKER}{index:04};").bytes().cycle().take(2 * MAX_MESSAGES - 1).collect()
}

/// The indexes of the groups, and of the accounts that have a role in the second.
pub const COMMON_GROUP: usize = 0;
pub const GUEST_GROUP: usize = 1;
pub const GUEST_ACCOUNT: usize = 0;
pub const HOST_ACCOUNT: usize = 1;
const MARKER: &str = "group#";
