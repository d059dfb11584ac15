//! The calls that send messages.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use vireo_protocol::{AccountId, MessageKey, MessageStatus};

use crate::outbox::EnqueueRequest;
use crate::outbox::listing::{cancel_message, list_messages};
use crate::platform::time::{Instant, sleep, timeout};
use crate::profile::outbox::{RowId, find_last_queued_row, load_queued_row, load_result};
use crate::{Client, Draft, Error, GroupId, MessageId, OutboxMessage, Result, draft};

/// The home has saved a message durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// The message's key.
    pub key: MessageKey,
    /// The message's status at the time of the response.
    pub status: MessageStatus,
    /// The argument of [`Client::edit_message`] and [`Client::delete_message`].
    pub id: MessageId,
}

impl Saved {
    pub(super) fn new(id: MessageId, draft::Saved { key, status }: draft::Saved) -> Self {
        Self { key, status, id }
    }
}

/// A message in the profile's outbox. Dropping this does not cancel it.
pub struct Outgoing {
    /// `None` if the draft was refused.
    ids: Option<(u64, MessageId)>,
    result: oneshot::Receiver<Result<draft::Saved>>,
}

impl Outgoing {
    /// Returns the id for [`Client::cancel_message`]; `None` if nothing was queued, because the draft's
    /// idempotency key conflicts or this account may not send to its group.
    pub fn outbox_id(&self) -> Option<u64> {
        self.ids.map(|ids| ids.0)
    }

    /// Returns the message's id; `None` if nothing was queued.
    pub fn get_message_id(&self) -> Option<MessageId> {
        self.ids.map(|ids| ids.1)
    }

    /// Waits until the home has saved the message.
    pub async fn wait_until_saved(self) -> Result<Saved> {
        let saved = self.result.await.map_err(|_| Error::Closed)??;
        Ok(Saved::new(self.ids.ok_or(Error::Closed)?.1, saved))
    }
}

impl Client {
    /// Sends a message and waits until the home has saved it. Concurrent calls are batched, in
    /// the order in which they are first polled.
    ///
    /// If the call is cancelled or the process is killed, the message may still be sent. With an
    /// idempotency key it is safe to call again.
    ///
    /// A message to a group is saved once each member's envelope is, except those that wait in the outbox for the
    /// keys of an unreachable member. Sending to a group starts storing entries, like [`Self::stream_timeline`].
    pub async fn send(&self, draft: Draft) -> Result<Saved> {
        self.enqueue(vec![draft]).await?.pop().ok_or(Error::Closed)?.wait_until_saved().await
    }

    /// Sends `content` to each of `recipients`, and returns the result for each, in order.
    pub async fn send_to_many(
        &self,
        recipients: &[AccountId],
        content: impl Into<Bytes>,
        idempotency_key: Option<&str>,
    ) -> Result<Vec<Result<Saved>>> {
        let content = content.into();
        let drafts = recipients.iter().map(|&recipient| Draft {
            idempotency_key: idempotency_key.map(|key| format!("{key}/{recipient}")),
            ..Draft::new(recipient, content.clone())
        });
        let mut results = Vec::new();
        for outgoing in self.enqueue(drafts.collect()).await? {
            results.push(outgoing.wait_until_saved().await);
        }
        Ok(results)
    }

    /// Writes `drafts` to the profile's outbox in one transaction, without waiting for the network.
    ///
    /// After this returns, each is sent in order for its recipient, by this process or by the next
    /// that opens the profile.
    pub async fn enqueue(&self, drafts: Vec<Draft>) -> Result<Vec<Outgoing>> {
        for draft in &drafts {
            draft.check_limits()?;
            if let Some(lifetime) = draft.lifetime.filter(|lifetime| !LIFETIMES.contains(lifetime))
            {
                let detail = format!("lifetime is {lifetime:?}, expected 1 ms to 100 years");
                return Err(Error::InvalidArgument(detail));
            }
        }
        if drafts.iter().any(|draft| GroupId::from_address(draft.recipient).is_some()) {
            self.start_inbox();
        }
        let (waiters, results): (_, Vec<_>) = drafts.iter().map(|_| oneshot::channel()).unzip();
        let (committed, commit) = oneshot::channel();
        let request = EnqueueRequest { drafts, waiters, committed };
        self.outbox.send(request).map_err(|_| Error::Closed)?;
        let ids = commit.await.map_err(|_| Error::Closed)??.into_iter();
        let ids = ids
            .map(|ids| ids.map(|(outbox_id, id)| (outbox_id, MessageId::new(self.account(), id))));
        Ok(ids.zip(results).map(|(ids, result)| Outgoing { ids, result }).collect())
    }

    /// Waits until no row that is now queued for `recipient` is still queued.
    pub(crate) async fn wait_until_sealed(&self, recipient: AccountId) -> Result<()> {
        let profile = &self.context.profile;
        let last_id =
            profile.read(move |database| find_last_queued_row(database, recipient)).await?;
        while let Some(row) =
            profile.read(move |database| load_queued_row(database, recipient, 0)).await?
            && row.id <= last_id
        {
            sleep(RESULT_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits for the result of a row that the library has written to the outbox.
    pub(crate) async fn wait_for_row(&self, id: RowId) -> Result<draft::Saved> {
        let mut stored_results = self.context.stored_results.subscribe();
        self.context.outbox_wakeup.notify_one();
        let started_at = Instant::now();
        loop {
            match self.context.profile.read(move |database| load_result(database, id)).await? {
                Some(result) => return result,
                None => {
                    // Another process may store the result.
                    let interval = RESULT_POLL_INTERVAL.min(started_at.elapsed() / 4);
                    let _ = timeout(interval, stored_results.changed()).await;
                }
            }
        }
    }

    /// Like [`Self::wait_for_row`], and fails if the home refuses this device.
    pub(super) async fn wait_for_saved_row(&self, id: RowId) -> Result<draft::Saved> {
        tokio::select! {
            biased;
            result = self.wait_for_row(id) => result,
            error = self.context.session.wait_for_login_refusal() => Err(error),
        }
    }

    /// Lists the messages that the home has not saved yet, oldest first, without the network.
    pub async fn list_outbox(&self) -> Result<Vec<OutboxMessage>> {
        // An empty request stores the results that the outbox holds.
        self.enqueue(Vec::new()).await?;
        self.context.profile.read(list_messages).await
    }

    /// Removes the message with `id` from the outbox and frees its idempotency key. A call that
    /// waits for it fails with [`Error::Cancelled`].
    ///
    /// Fails if the message may have reached the home.
    pub async fn cancel_message(&self, id: u64) -> Result<()> {
        self.context.profile.erase(move |database| cancel_message(database, id)).await
    }
}

const LIFETIMES: RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_hours(36_525 * 24);
const RESULT_POLL_INTERVAL: Duration = Duration::from_millis(20);
