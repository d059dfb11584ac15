//! The calls for ephemeral messages, such as typing indicators. No profile and no relay stores them.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::sync::broadcast::{self, error::RecvError};
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{AccountId, ApiError, Device, DeviceId, Digest, Ephemeral, ErrorCode, Signed};

use crate::crypto::ephemerals::{open_ephemeral, seal_ephemeral};
use crate::groups::confirmation::is_unconfirmed;
use crate::key_fetch::fetch_device_list;
use crate::platform::time::{Instant, timeout};
use crate::profile::device_lists::{load_active_devices, store_device_list};
use crate::profile::groups::{GroupStatus, GroupSummary, Member, list_audience};
use crate::{Client, ConversationId, Error, GroupId, Result};

/// Maximum length of an ephemeral message.
pub const MAX_EPHEMERAL_BYTES: usize = 4096;

/// A decrypted ephemeral message.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct EphemeralMessage {
    /// The sending account, verified.
    pub sender: AccountId,
    /// The sending device, verified.
    pub device: DeviceId,
    /// Set if the message is to a group, of which this device knows the sender as a member.
    pub group: Option<GroupId>,
    /// The plaintext.
    pub content: Bytes,
}

/// The ephemeral messages that arrive while this exists. A slow reader loses the oldest beyond 256.
pub struct EphemeralStream {
    client: Client,
    messages: broadcast::Receiver<Signed<Ephemeral>>,
    /// The digests of recent messages, which a relay could repeat.
    shown: RecentDigests,
}

/// The last `MAX_SHOWN_DIGESTS` inserted digests.
#[derive(Default)]
struct RecentDigests {
    digests: HashSet<Digest>,
    insertion_order: VecDeque<Digest>,
}

impl RecentDigests {
    fn contains(&self, digest: &Digest) -> bool {
        self.digests.contains(digest)
    }

    fn insert(&mut self, digest: Digest) {
        if self.insertion_order.len() == MAX_SHOWN_DIGESTS
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.digests.remove(&oldest);
        }
        self.digests.insert(digest);
        self.insertion_order.push_back(digest);
    }
}

impl EphemeralStream {
    /// Waits for the next message. Fails if the device is revoked. Cancelling the call can lose a message.
    pub async fn next_message(&mut self) -> Result<EphemeralMessage> {
        let context = &self.client.context;
        loop {
            let message = tokio::select! {
                result = self.messages.recv() => match result {
                    Ok(message) => message,
                    Err(RecvError::Lagged(_)) => continue,
                    Err(RecvError::Closed) => return Err(Error::Closed),
                },
                error = context.session.wait_for_login_refusal() => return Err(error),
            };
            let (flow, digest) = (message.flow, Digest::compute(&[&message.ciphertext]));
            let now = context.session.wait_for_relay_time().await?;
            if !(now - MAX_AGE..=now + MAX_CLOCK_SKEW).contains(&message.sent_at)
                || self.shown.contains(&digest)
            {
                continue;
            }
            let own = context.to_recipient();
            let opened = context.profile.read(move |database| {
                let opened = open_ephemeral(database, own, &message)?;
                if let Some((Some(group), _)) = opened {
                    let summary = GroupSummary::load(database, group)?;
                    if summary.is_none_or(|summary| summary.status == GroupStatus::Removed)
                        || Member::load(database, group, flow.sender)?
                            .is_none_or(|member| !member.is_member)
                    {
                        return Ok(None);
                    }
                }
                Ok(opened)
            });
            if let Some((group, content)) =
                opened.await?.filter(|(_, content)| content.len() <= MAX_EPHEMERAL_BYTES)
            {
                self.shown.insert(digest);
                return Ok(EphemeralMessage {
                    sender: flow.sender,
                    device: flow.device,
                    group,
                    content,
                });
            }
        }
    }
}

impl Client {
    /// Sends `content` to those devices of `recipient` that are connected and read their timeline now.
    ///
    /// It makes one attempt, which fails after 5 s. Success means that the home has forwarded the
    /// message, which may still be lost or overtaken. A group of up to 100 members gets one for each, and the call
    /// fails only if all of those do.
    pub async fn send_ephemeral(
        &self,
        recipient: impl Into<ConversationId>,
        content: impl Into<Bytes>,
    ) -> Result<()> {
        let content = content.into();
        ApiError::check_limit("ephemeral message length", content.len(), MAX_EPHEMERAL_BYTES)?;
        let group = match recipient.into() {
            ConversationId::Account(account) => {
                return self.forward_ephemeral(account, None, content).await;
            }
            ConversationId::Group(group) => group,
        };
        self.start_inbox();
        let own = self.account();
        let audience = self.context.profile.read(move |database| {
            let member_count = GroupSummary::load_for_sending(database, group)?.member_count;
            ApiError::check_limit(
                "the member count for an ephemeral message",
                member_count,
                MAX_EPHEMERAL_MEMBERS,
            )?;
            if is_unconfirmed(database, group)? {
                return Ok(Vec::new());
            }
            list_audience(database, group, own)
        });
        let attempts = audience
            .await?
            .into_iter()
            .map(|(account, _)| self.forward_ephemeral(account, Some(group), content.clone()));
        join_all(attempts).await.into_iter().reduce(Result::or).unwrap_or(Ok(()))
    }

    async fn forward_ephemeral(
        &self,
        recipient: AccountId,
        group: Option<GroupId>,
        content: Bytes,
    ) -> Result<()> {
        let context = &self.context;
        let send = async {
            context.session.wait_for_login().await?;
            let devices = self.fetch_recent_devices(recipient).await?;
            let sender = context
                .get_sender()
                .ok_or_else(|| Error::Unreachable("the connection was lost".to_owned()))?;
            let seal = move |database: &_| {
                // The member may have been removed during the fetch.
                if let Some(group) = group
                    && Member::load(database, group, recipient)?
                        .is_none_or(|member| member.joined_version.is_none())
                {
                    return Err(Error::NotPermitted(format!(
                        "{recipient} is no longer a member of {group}"
                    )));
                }
                seal_ephemeral(database, &sender, recipient, &devices, group, &content)
            };
            context.session.send_ephemeral(context.profile.read(seal).await?).await
        };
        let duration = context.federation.add_round_trips(SEND_TIMEOUT, 2);
        match timeout(duration, send).await {
            Ok(Err(Error::Refused(error))) if error.code == ErrorCode::InvalidRequest => {
                let detail =
                    format!("the home may be too old for ephemeral messages: {}", error.detail);
                Err(ApiError::new(error.code, detail).into())
            }
            Ok(result) => result,
            Err(_) => {
                Err(Error::Unreachable(format!("the home did not answer within {duration:?}")))
            }
        }
    }

    /// Streams the ephemeral messages from now on. Like [`Self::stream_timeline`], it starts storing entries.
    pub fn stream_ephemerals(&self) -> EphemeralStream {
        let sender = self.context.ephemerals.get_or_init(|| {
            let sender = broadcast::Sender::new(MAX_QUEUED_MESSAGES);
            self.context.session.forward_ephemerals(sender.clone());
            sender
        });
        let messages = sender.subscribe();
        self.start_inbox();
        EphemeralStream { client: self.clone(), messages, shown: RecentDigests::default() }
    }

    /// The fetch also corrects the home's route to `account`, which an ephemeral message does not.
    async fn fetch_recent_devices(&self, account: AccountId) -> Result<Vec<Device>> {
        let context = &self.context;
        if context
            .ephemeral_recipients
            .get(&account)
            .is_none_or(|time| time.elapsed() > DEVICE_LIST_LIFETIME)
        {
            let Some(list) = fetch_device_list(context, account).await?.devices else {
                let detail = format!("{account} is not registered, or is closed");
                return Err(ApiError::new(ErrorCode::AccountNotFound, detail).into());
            };
            context.profile.write(move |database| store_device_list(database, &list)).await?;
            context.ephemeral_recipients.insert(account, Instant::now());
        }
        Ok(context
            .profile
            .read(move |database| load_active_devices(database, account))
            .await?
            .unwrap_or_default())
    }
}

const SEND_TIMEOUT: Duration = Duration::from_secs(5);
const DEVICE_LIST_LIFETIME: Duration = Duration::from_secs(60);
/// The two homes' clocks may differ by `MAX_CLOCK_SKEW`.
const MAX_AGE: Duration = MAX_CLOCK_SKEW.saturating_add(Duration::from_secs(30));
/// Each member costs an upload and a signature.
const MAX_EPHEMERAL_MEMBERS: usize = 100;
const MAX_QUEUED_MESSAGES: usize = 256;
const MAX_SHOWN_DIGESTS: usize = 4096;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replay_window_holds_exactly_the_newest_digests() {
        let digests: Vec<_> = (0..3 * MAX_SHOWN_DIGESTS)
            .map(|index| Digest::compute(&[&index.to_le_bytes()]))
            .collect();
        let mut shown = RecentDigests::default();
        digests.iter().for_each(|digest| shown.insert(*digest));
        let (oldest, newest) = digests.split_at(2 * MAX_SHOWN_DIGESTS);
        let counts = [oldest, newest]
            .map(|digests| digests.iter().filter(|digest| shown.contains(digest)).count());
        assert_eq!(counts, [0, MAX_SHOWN_DIGESTS]);
    }
}
