//! The calls that create, change and list groups. Their messages use the calls of one-to-one messages.

use std::time::Duration;

use vireo_protocol::{AccountId, MessageKey, MessageStatus};

use crate::groups::Groups;
use crate::groups::listing::{list_groups, load_group};
use crate::groups::operations::Operation;
use crate::payload::repetition_keys::is_group_key;
use crate::platform::time::{Instant, sleep};
use crate::profile::deliveries::GroupMessage;
use crate::profile::parent_rows::queue_child_rows;
use crate::profile::sent::{load_record, load_status};
use crate::{Client, Error, Group, GroupId, MemberOutcome, MessageId, Result, SentStatus};

/// A call that changes a group first reads the timeline, like [`Client::synchronize`]. It then applies the change
/// to this profile, and waits until the home has saved it for each reachable member. If it is cancelled after
/// that, the change stays in the outbox. Repeating a change is safe.
impl Client {
    /// Creates a group that this account owns, and invites `members`. A group has at most
    /// [`MAX_GROUP_MEMBERS`](crate::MAX_GROUP_MEMBERS), and `name` at most 256 bytes.
    pub async fn create_group(&self, name: &str, members: &[AccountId]) -> Result<GroupId> {
        let (name, members) = (name.trim().to_owned(), members.iter().copied().collect());
        self.change_groups(move |groups| groups.create_group(name, members)).await
    }

    /// Accepts the invitation to `group` on every device of this account, which can then send to it.
    pub async fn accept_group(&self, group: GroupId) -> Result<()> {
        self.apply_group_operation(group, Operation::Accept).await
    }

    /// Leaves `group`, or declines its invitation. The owner cannot leave.
    pub async fn leave_group(&self, group: GroupId) -> Result<()> {
        // The messages that are queued by now were sent by a member.
        self.start_inbox();
        tokio::select! {
            biased;
            result = self.wait_until_sealed(group.to_address()) => result?,
            error = self.context.session.wait_for_login_refusal() => return Err(error),
        }
        self.apply_group_operation(group, Operation::Leave).await
    }

    /// Invites `accounts` to `group`, as one of its admins. They get no earlier message.
    pub async fn add_members(&self, group: GroupId, accounts: &[AccountId]) -> Result<()> {
        self.apply_group_operation(group, Operation::Add(accounts.iter().copied().collect())).await
    }

    /// Removes `accounts` from `group`, as one of its admins. They can read nothing that a device sends once it
    /// knows of that. Only the owner can remove an admin, on a device with the account key.
    pub async fn remove_members(&self, group: GroupId, accounts: &[AccountId]) -> Result<()> {
        self.apply_group_operation(group, Operation::Remove(accounts.iter().copied().collect()))
            .await
    }

    /// Makes the members `admins` the only admins of `group` besides its owner, as that owner. Needs the account key.
    pub async fn set_admins(&self, group: GroupId, admins: &[AccountId]) -> Result<()> {
        self.apply_group_operation(group, Operation::SetAdmins(admins.iter().copied().collect()))
            .await
    }

    /// Returns this device's view of `group`, without the network.
    pub async fn get_group(&self, group: GroupId) -> Result<Group> {
        let own = self.account();
        self.context.profile.read(move |database| load_group(database, own, group)).await
    }

    /// Lists the groups by name, with invitations and former groups, without the network.
    pub async fn list_groups(&self) -> Result<Vec<Group>> {
        let own = self.account();
        self.context.profile.read(move |database| list_groups(database, own)).await
    }

    /// Lists the status of the message `id` for each member, by account, without the network. Only the device that
    /// has sent it to a group knows these, for 30 days.
    pub async fn list_member_outcomes(&self, id: MessageId) -> Result<Vec<MemberOutcome>> {
        // An empty request stores the outcomes that the outbox holds.
        self.enqueue(Vec::new()).await?;
        let is_own = id.has_author(self.account());
        let list = move |database: &_| match GroupMessage::load(database, id.header_id)? {
            Some(message) if is_own => message.list_outcomes(database),
            _ => Err(Error::InvalidArgument(format!("this device has not sent {id} to a group"))),
        };
        self.context.profile.read(list).await
    }

    pub(super) async fn is_group_message(&self, key: MessageKey) -> Result<bool> {
        let load = move |database: &_| load_record(database, key, false);
        Ok(is_group_key(key)
            && self
                .context
                .profile
                .read(load)
                .await?
                .is_some_and(|record| GroupId::from_address(record.recipient).is_some()))
    }

    pub(super) async fn load_group_status(&self, key: MessageKey) -> Result<MessageStatus> {
        self.enqueue(Vec::new()).await?;
        Ok(match self.context.profile.read(move |database| load_status(database, key)).await? {
            Some(SentStatus::Pending) => MessageStatus::Pending,
            Some(SentStatus::Delivered | SentStatus::Unreadable(_)) => MessageStatus::Delivered,
            Some(SentStatus::Expired(reason)) => MessageStatus::Expired(reason),
            Some(SentStatus::Unknown | SentStatus::Refused(_)) | None => MessageStatus::Unknown,
        })
    }

    /// The home pushes the outcomes of the deliveries, and the background polls find those that it does not.
    pub(super) async fn wait_for_group_outcome(&self, key: MessageKey) -> Result<MessageStatus> {
        let started_at = Instant::now();
        loop {
            let status = self.load_group_status(key).await?;
            if status.is_resolved() {
                return Ok(status);
            }
            tokio::select! {
                () = sleep((started_at.elapsed() / 4).min(MAX_OUTCOME_POLL_INTERVAL)) => {}
                error = self.context.session.wait_for_login_refusal() => return Err(error),
            }
        }
    }

    async fn apply_group_operation(&self, group: GroupId, operation: Operation) -> Result<()> {
        self.change_groups(move |groups| groups.apply_operation(group, operation)).await
    }

    async fn change_groups<T: Send + 'static>(
        &self,
        change: impl FnOnce(Groups<'_>) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.synchronize().await?;
        let (own, now) =
            (self.context.to_recipient(), self.context.session.wait_for_relay_time().await?);
        let queue = move |database: &_| {
            queue_child_rows(database, || change(Groups { database, own, now }))
        };
        let (row_id, value) = self.context.profile.write(queue).await?;
        self.wait_for_saved_row(row_id).await.map(|_| value)
    }
}

const MAX_OUTCOME_POLL_INTERVAL: Duration = Duration::from_secs(1);
