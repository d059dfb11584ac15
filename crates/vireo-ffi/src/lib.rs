//! The UniFFI interface of `vireo-client`, from which the Python and TypeScript packages are
//! generated. It converts types and has no logic of its own.

#[cfg(target_family = "wasm")]
extern crate vireo_typescript as uniffi;

mod addresses;
mod attachments;
#[cfg(target_family = "wasm")]
mod browser;
mod ephemerals;
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
mod file_locks;
mod groups;
mod handle;
mod messages;
mod process;
mod records;
#[cfg(not(target_family = "wasm"))]
mod wake_ups;

use std::collections::HashMap;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;
use vireo_client::{self as client, Cursor, PushSubscription, Scope};

use crate::addresses::{look_up_account, resolve_account, resolve_conversation};
use crate::attachments::Attachment;
use crate::ephemerals::EphemeralStream;
use crate::handle::ClientHandle;
use crate::messages::{Conversation, ConversationMessage, OutboxMessage};
use crate::process::{ProcessLocal, run_call};
use crate::records::{
    Device, Draft, Entry, Error, Outcome, Route, SendResult, StandbyPreferences, parse_text,
};

uniffi::setup_scaffolding!();

type Result<T, E = Error> = std::result::Result<T, E>;

/// One device of one account, with its keys, outbox and history in a profile directory.
#[derive(uniffi::Object)]
struct Client(ClientHandle);

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Opens an existing profile without waiting for the network.
    #[uniffi::constructor]
    async fn open(directory: String) -> Result<Self> {
        ClientHandle::create(client::Client::open(directory)).await.map(Self)
    }

    /// Opens a profile; if it has no account, creates one at `relay_url`.
    #[uniffi::constructor(default(invite = None))]
    async fn open_or_create(
        directory: String,
        relay_url: String,
        invite: Option<String>,
    ) -> Result<Self> {
        ClientHandle::create(async move {
            client::Client::open_or_create(directory, &relay_url, invite).await
        })
        .await
        .map(Self)
    }

    /// Creates a profile as a new device of the account that `export_key` exported.
    #[uniffi::constructor]
    async fn import_key(directory: String, export: String, passphrase: String) -> Result<Self> {
        ClientHandle::create(async move {
            client::Client::import_key(directory, &export, &passphrase).await
        })
        .await
        .map(Self)
    }

    /// Creates a profile from an exported key and claims the account for `relay_url`, like
    /// `recover_at`. The new device replaces all others.
    #[uniffi::constructor(default(invite = None))]
    async fn recover_from_key(
        directory: String,
        export: String,
        passphrase: String,
        relay_url: String,
        invite: Option<String>,
    ) -> Result<Self> {
        let recovery = async move {
            client::Client::recover_from_key(
                directory,
                &export,
                &passphrase,
                &relay_url,
                invite,
                &drop,
            )
            .await
        };
        ClientHandle::create(recovery).await.map(Self)
    }

    /// Returns the account's permanent id.
    fn get_account_id(&self) -> String {
        self.0.account.to_string()
    }

    /// Returns this device's id.
    fn get_device_id(&self) -> String {
        self.0.device.to_string()
    }

    /// Returns the last error that the client retried, to explain why a call has not returned.
    fn get_last_error(&self) -> Result<Option<String>> {
        Ok(self.0.get()?.last_error().map(|error| error.to_string()))
    }

    /// Ends the long retry delays of a long outage. Call it when the device's network returns.
    fn retry_now(&self) -> Result<()> {
        self.0.get().map(|client| client.retry_now())
    }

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

    /// Sends up to 4 KiB to those devices of `recipient` that read their timeline now, in one attempt.
    /// Nothing stores it, and it may be lost.
    async fn send_ephemeral(&self, recipient: String, content: Vec<u8>) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client
                    .send_ephemeral(resolve_conversation(&client, recipient).await?, content)
                    .await?)
            })
            .await
    }

    /// Starts receiving ephemeral messages, and storing the timeline's entries.
    async fn open_ephemerals(&self) -> Result<EphemeralStream> {
        EphemeralStream::open(self.0.clone()).await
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

    /// Reads the stored messages to and from `contact`, newest first, without the network. Pass the
    /// last key as `before` for the next page, which is empty at the end.
    #[uniffi::method(default(before = None, limit = 50))]
    async fn read_conversation(
        &self,
        contact: String,
        before: Option<String>,
        limit: u32,
    ) -> Result<Vec<ConversationMessage>> {
        self.0
            .run_call(|client| async move {
                let (contact, before) = (
                    resolve_conversation(&client, contact).await?,
                    before.as_deref().map(parse_text).transpose()?,
                );
                let page = client.read_conversation(contact, before, limit as usize).await?;
                Ok(page.into_iter().map(ConversationMessage::from).collect())
            })
            .await
    }

    /// Lists the stored conversations, starting with the one that has the newest message.
    async fn list_conversations(&self) -> Result<Vec<Conversation>> {
        self.0
            .run_call(|client| async move {
                Ok(client.list_conversations().await?.into_iter().map(Into::into).collect())
            })
            .await
    }

    /// Reads the stored messages with `ids`. A deleted or unknown one is `None`.
    async fn read_messages(&self, ids: Vec<String>) -> Result<Vec<Option<ConversationMessage>>> {
        self.0
            .run_call(|client| async move {
                let ids = ids.iter().map(|id| parse_text(id)).collect::<Result<_>>()?;
                let messages = client.read_messages(ids).await?.into_iter();
                Ok(messages.map(|message| message.map(Into::into)).collect())
            })
            .await
    }

    /// Marks the messages from `contact` as read on this device: those up to `through`, or all stored ones.
    #[uniffi::method(default(through = None))]
    async fn mark_read(&self, contact: String, through: Option<Cursor>) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client.mark_read(resolve_conversation(&client, contact).await?, through).await?)
            })
            .await
    }

    /// Replaces the content of a message that this account has sent, and waits until the home has saved the edit.
    async fn edit_message(&self, id: String, content: Vec<u8>) -> Result<Outcome> {
        self.0
            .run_call(|client| async move {
                Ok(client.edit_message(parse_text(&id)?, content).await?.into())
            })
            .await
    }

    /// Deletes a message and its edits permanently, and waits until the home has saved the deletion for
    /// the other devices in `scope`. Only the author's account can delete for everyone.
    async fn delete_message(&self, id: String, scope: Scope) -> Result<()> {
        self.0
            .run_call(
                |client| async move { Ok(client.delete_message(parse_text(&id)?, scope).await?) },
            )
            .await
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

    /// Starts reading the entries after `after`, or from the start.
    #[uniffi::method(default(after = None))]
    async fn open_timeline(&self, after: Option<Cursor>) -> Result<Timeline> {
        // This starts to store new entries.
        self.0
            .run_call(|client| async move {
                drop(client.stream_timeline(after));
                Ok(())
            })
            .await?;
        Ok(Timeline { client: self.0.clone(), cursor: Mutex::new(after) })
    }

    /// Stores every entry that the home has now, and returns the cursor of the last.
    async fn synchronize(&self) -> Result<Cursor> {
        self.0.run_call(|client| async move { Ok(client.synchronize().await?) }).await
    }

    /// Reads one page of the stored entries after `after`, without the network. Empty at the end.
    #[uniffi::method(default(after = None))]
    async fn read_history(&self, after: Option<Cursor>) -> Result<Vec<Entry>> {
        self.0
            .run_call(|client| async move {
                Ok(client.read_history(after).await?.into_iter().map(Entry::from).collect())
            })
            .await
    }

    /// Deletes the stored entries up to `through` permanently.
    async fn delete_history(&self, through: Cursor) -> Result<()> {
        self.0
            .run_call(|client| async move { Ok(client.delete_history(through).await.map(drop)?) })
            .await
    }

    /// Gets the account's current route.
    async fn get_route(&self) -> Result<Route> {
        self.0.run_call(|client| async move { Ok(client.get_account().await?.route.into()) }).await
    }

    /// Moves the account, with its messages, to the relay at `relay_url`.
    #[uniffi::method(default(invite = None))]
    async fn move_to(&self, relay_url: String, invite: Option<String>) -> Result<Route> {
        self.0
            .run_call(|client| async move {
                Ok(client.move_to(&relay_url, invite, &drop).await?.into())
            })
            .await
    }

    /// Claims the account for `relay_url` without its home. Unread messages are read from that home when it answers.
    #[uniffi::method(default(invite = None))]
    async fn recover_at(&self, relay_url: String, invite: Option<String>) -> Result<Route> {
        self.0
            .run_call(|client| async move {
                Ok(client.recover_at(&relay_url, invite, &drop).await?.into())
            })
            .await
    }

    /// Gets the relays to which a closing home may move the account.
    async fn get_standby_preferences(&self) -> Result<StandbyPreferences> {
        self.0
            .run_call(|client| async move {
                let preferences = client.get_standby_preferences().await?;
                let preferred_homes =
                    preferences.preferred_homes.iter().map(ToString::to_string).collect();
                Ok(StandbyPreferences { preferred_homes, any_relay: preferences.any_relay })
            })
            .await
    }

    /// Chooses up to 8 relay ids that a closing home tries first, and whether it may use others.
    #[uniffi::method(default(any_relay = true))]
    async fn set_standby_preferences(
        &self,
        preferred_homes: Vec<String>,
        any_relay: bool,
    ) -> Result<()> {
        self.0
            .run_call(|client| async move {
                let preferred_homes = preferred_homes
                    .iter()
                    .map(|home| parse_text(home))
                    .collect::<Result<_, _>>()?;
                let preferences = client::StandbyPreferences { preferred_homes, any_relay };
                Ok(client.set_standby_preferences(&preferences).await?)
            })
            .await
    }

    /// Returns the id of the federation's relay at `relay_url`.
    async fn discover_relay(&self, relay_url: String) -> Result<String> {
        self.0
            .run_call(
                |client| async move { Ok(client.discover_relay(&relay_url).await?.to_string()) },
            )
            .await
    }

    /// After a recovery, adds the unread entries that the former home at `relay_url` holds to the
    /// history at their old cursors. Returns their number.
    async fn fetch_archive(&self, relay_url: String) -> Result<u64> {
        self.0
            .run_call(|client| async move { Ok(client.fetch_archive(&relay_url).await? as u64) })
            .await
    }

    /// Adds the device whose `LinkRequest` has `code`, and returns its id. With
    /// `share_account_key` it can also move the account and manage devices.
    #[uniffi::method(default(share_account_key = false))]
    async fn approve_link(&self, code: String, share_account_key: bool) -> Result<String> {
        self.0
            .run_call(|client| async move {
                Ok(client.approve_link(&code.parse()?, share_account_key).await?.to_string())
            })
            .await
    }

    /// Lists the account's devices.
    async fn list_devices(&self) -> Result<Vec<Device>> {
        self.0
            .run_call(|client| async move {
                let devices = client.list_devices().await?.into_iter();
                Ok(devices
                    .map(|device| Device { id: device.id.to_string(), revoked: device.revoked })
                    .collect())
            })
            .await
    }

    /// Revokes another device of the account.
    async fn revoke_device(&self, device: String) -> Result<()> {
        self.0
            .run_call(|client| async move { Ok(client.revoke_device(parse_text(&device)?).await?) })
            .await
    }

    /// Returns the account key as one line of text, encrypted under `passphrase`.
    async fn export_key(&self, passphrase: String) -> Result<String> {
        self.0.run_call(|client| async move { Ok(client.export_key(&passphrase).await?) }).await
    }

    /// Reports the sender of a recent message to the operators of both homes.
    #[uniffi::method(default(reason = ""))]
    async fn report_sender(&self, sender: String, reason: String) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client.report_sender(resolve_account(&client, sender).await?, &reason).await?)
            })
            .await
    }

    /// Blocks or unblocks `sender`.
    async fn set_blocked(&self, sender: String, blocked: bool) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client.set_blocked(resolve_account(&client, sender).await?, blocked).await?)
            })
            .await
    }

    /// Sets or removes the Web Push endpoint that wakes this device. `vapid_key` is the P-256 secret
    /// key that the subscription is restricted to, if any.
    #[uniffi::method(default(vapid_key = None))]
    async fn set_push_subscription(
        &self,
        endpoint: Option<String>,
        vapid_key: Option<Vec<u8>>,
    ) -> Result<()> {
        self.0
            .run_call(|client| async move {
                let vapid_key = vapid_key.map(Into::into);
                let subscription =
                    endpoint.map(|endpoint| PushSubscription { endpoint, vapid_key });
                Ok(client.set_push_subscription(subscription).await?)
            })
            .await
    }

    /// Names `account` in this profile.
    async fn set_contact(&self, name: String, account: String) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client.set_contact(&name, resolve_account(&client, account).await?).await?)
            })
            .await
    }

    /// Removes a contact and returns whether it existed.
    async fn remove_contact(&self, name: String) -> Result<bool> {
        self.0.run_call(|client| async move { Ok(client.remove_contact(&name).await?) }).await
    }

    /// Returns the account id of each contact name.
    async fn list_contacts(&self) -> Result<HashMap<String, String>> {
        self.0
            .run_call(|client| async move {
                let contacts = client.list_contacts().await?.into_iter();
                Ok(contacts.map(|(name, account)| (name, account.to_string())).collect())
            })
            .await
    }

    /// Asks the home whether the account has been closed.
    async fn is_account_closed(&self) -> Result<bool> {
        self.0.run_call(|client| async move { Ok(client.get_account().await?.closed) }).await
    }

    /// Closes the account permanently, which needs the account key.
    async fn close_account(&self) -> Result<()> {
        self.0.run_call(|client| async move { Ok(client.close_account().await?) }).await
    }

    /// Calls `finish_maintenance`, and then disconnects. Every running or later call raises the error
    /// `closed`. A program calls this before it exits or is suspended.
    async fn close(&self) -> Result<()> {
        self.0.close().await
    }

    /// Answers requests to send messages again, sends the outbox and refills prekeys, for up to 2 s
    /// plus three round trips. The client stays open.
    async fn finish_maintenance(&self) -> Result<()> {
        self.0.run_call(|client| async move { Ok(client.close().await?) }).await
    }
}

/// Every entry after a cursor, once and in order.
#[derive(uniffi::Object)]
struct Timeline {
    client: ClientHandle,
    /// The last entry that has been returned.
    cursor: Mutex<Option<Cursor>>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Timeline {
    /// Waits for the next entry, and returns it with those that are available at once. In Python,
    /// a cancelled call skips no entry.
    async fn next_entries(&self) -> Result<Vec<Entry>> {
        loop {
            let after = *self.cursor.lock();
            let read = self.client.run_call(|client| async move {
                Ok(client.stream_timeline(after).next_entries().await?)
            });
            let entries = read.await?;
            // No suspension point may follow the update. A concurrent call may have returned these.
            let mut cursor = self.cursor.lock();
            if *cursor == after {
                *cursor = entries.last().map(|entry| entry.cursor);
                return Ok(entries.into_iter().map(Entry::from).collect());
            }
        }
    }
}

/// A new device that waits for `Client.approve_link`.
#[derive(uniffi::Object)]
struct LinkRequest {
    code: String,
    approval: ProcessLocal<Shared<BoxFuture<'static, client::Result<ClientHandle>>>>,
}

#[uniffi::export(async_runtime = "tokio")]
impl LinkRequest {
    /// Creates a profile for a new device of `account`; `relay_url` is any relay of its federation.
    #[uniffi::constructor]
    async fn create(directory: String, relay_url: String, account: String) -> Result<Self> {
        let account = look_up_account(relay_url.clone(), account).await?;
        let request = run_call(async move {
            client::Client::request_link(directory, &relay_url, account, &drop).await
        })
        .await??;
        let code = request.code().to_string();
        // A task, which continues between a cancelled call and the next.
        let approval = run_call(request.wait_for_approval())
            .map(|result| result.unwrap_or(Err(client::Error::Closed)).map(ClientHandle::from));
        Ok(Self { code, approval: approval.boxed().shared().into() })
    }

    /// Returns the code to approve within 10 minutes.
    fn get_code(&self) -> String {
        self.code.clone()
    }

    /// Waits until the code has been approved, and returns the new device's client. A call that
    /// was cancelled can be repeated.
    async fn wait_for_approval(&self) -> Result<Client> {
        self.approval.run_call(|approval| async { Ok(Client(approval.await?)) }).await
    }
}
