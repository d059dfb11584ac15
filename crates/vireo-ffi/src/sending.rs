//! The calls that send messages and report their outcomes.

use std::time::Duration;

use futures_util::future::try_join_all;
use vireo_client as client;

use crate::attachments::Attachment;
use crate::messages::OutboxMessage;
use crate::records::{Draft, Outcome, SendResult, parse_text};
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Sends a message and waits until the home has saved it. With an `idempotency_key`, it is safe
    /// to repeat a call that was cancelled or killed. The other arguments are those of `Draft`.
    #[uniffi::method(default(idempotency_key = None, lifetime = None, is_silent = false, attachments = []))]
    async fn send(
        &self,
        recipient: String,
        content: Vec<u8>,
        idempotency_key: Option<String>,
        lifetime: Option<Duration>,
        is_silent: bool,
        attachments: Vec<Attachment>,
    ) -> Result<Outcome> {
        let order = self.0.send_order.clone();
        self.0
            .run_call(|client| async move {
                let draft =
                    Draft { recipient, content, idempotency_key, lifetime, is_silent, attachments };
                let outgoing = order.enqueue_drafts(&client, vec![draft]).await?.pop();
                Ok(outgoing.ok_or(client::Error::Closed)?.wait_until_saved().await?.into())
            })
            .await
    }

    /// Sends `drafts`, to any recipients, pipelined and in order. Returns one result for each.
    async fn send_batch(&self, drafts: Vec<Draft>) -> Result<Vec<SendResult>> {
        let order = self.0.send_order.clone();
        self.0
            .run_call(|client| async move {
                let outgoing = order.enqueue_drafts(&client, drafts).await?;
                let mut results = Vec::new();
                for outgoing in outgoing {
                    results.push(outgoing.wait_until_saved().await.into());
                }
                Ok(results)
            })
            .await
    }

    /// Writes `drafts` to the profile's outbox. This process or the next one sends them.
    ///
    /// Returns the outbox id of each draft, or `None` if its idempotency key conflicts or this account may
    /// not send to its group.
    async fn enqueue(&self, drafts: Vec<Draft>) -> Result<Vec<Option<u64>>> {
        let order = self.0.send_order.clone();
        self.0
            .run_call(|client| async move {
                let outgoing = order.enqueue_drafts(&client, drafts).await?;
                Ok(outgoing.iter().map(client::Outgoing::outbox_id).collect())
            })
            .await
    }

    /// Lists the messages that the home has not saved yet, oldest first, without the network.
    async fn list_outbox(&self) -> Result<Vec<OutboxMessage>> {
        self.0
            .run_call(|client| async move {
                Ok(client.list_outbox().await?.into_iter().map(OutboxMessage::from).collect())
            })
            .await
    }

    /// Removes a message from the outbox. Fails if it may have reached the home.
    async fn cancel_message(&self, id: u64) -> Result<()> {
        self.0.run_call(|client| async move { Ok(client.cancel_message(id).await?) }).await
    }

    /// Asks the home for the outcomes that the profile lacks, and stores them.
    async fn refresh_outcomes(&self) -> Result<()> {
        self.0.run_call(|client| async move { Ok(client.refresh_outcomes().await?) }).await
    }

    /// Asks the home for the status of a saved message.
    async fn get_status(&self, key: String) -> Result<Outcome> {
        self.0
            .run_call(|client| async move {
                let key = parse_text(&key)?;
                Ok(Outcome::new(key, client.get_status(key).await?))
            })
            .await
    }

    /// Waits until a saved message is delivered, expired or unknown.
    async fn wait_for_outcome(&self, key: String) -> Result<Outcome> {
        self.0
            .run_call(|client| async move {
                let key = parse_text(&key)?;
                Ok(Outcome::new(key, client.wait_for_outcome(key).await?))
            })
            .await
    }

    /// Waits for the outcome of each of `keys`.
    async fn wait_for_outcomes(&self, keys: Vec<String>) -> Result<Vec<Outcome>> {
        self.0
            .run_call(|client| async move {
                let outcomes = keys.iter().map(async |key| {
                    let key = parse_text(key)?;
                    Ok(Outcome::new(key, client.wait_for_outcome(key).await?))
                });
                try_join_all(outcomes).await
            })
            .await
    }
}
