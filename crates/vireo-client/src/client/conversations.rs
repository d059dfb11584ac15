//! The calls that list, read, edit and delete the messages of conversations.

use bytes::Bytes;
use vireo_protocol::{Cursor, MessageKey};

use crate::conversations::deletion::delete_message;
use crate::conversations::edits::queue_edit;
use crate::conversations::index::{index_history_page, is_history_indexed};
use crate::conversations::listing::{list_conversations, store_read_marker};
use crate::conversations::reading::{Page, load_message};
use crate::profile::deliveries::has_queued_group_messages;
use crate::{
    Client, Conversation, ConversationId, ConversationMessage, MessageId, Result, Saved, Scope,
};

impl Client {
    /// Lists the stored conversations, starting with the one that has the newest message, without the network.
    pub async fn list_conversations(&self) -> Result<Vec<Conversation>> {
        let own = self.context.to_recipient();
        self.update_conversations().await?;
        self.context.profile.read(move |database| list_conversations(database, own)).await
    }

    /// Reads up to `limit` stored messages to and from `contact`, newest first, without the network.
    ///
    /// Pass the last key as `before` for the next page, which is empty at the end. A page also ends
    /// at 4 MiB. Messages are ordered by key, so every device shows the same order, and an answer
    /// follows its question. Messages that wait in this device's outbox without a key are the newest.
    pub async fn read_conversation(
        &self,
        contact: impl Into<ConversationId>,
        before: Option<MessageKey>,
        limit: usize,
    ) -> Result<Vec<ConversationMessage>> {
        let own = self.context.to_recipient();
        self.update_conversations().await?;
        let contact = contact.into().to_address();
        let load =
            move |database: &_| Page::new(database, own, contact, limit).load_messages(before);
        self.context.profile.read(load).await
    }

    /// Reads the stored messages with `ids`, without the network. A deleted or unknown one is `None`.
    pub async fn read_messages(
        &self,
        ids: Vec<MessageId>,
    ) -> Result<Vec<Option<ConversationMessage>>> {
        let own = self.context.to_recipient();
        self.update_conversations().await?;
        let load =
            move |database: &_| ids.into_iter().map(|id| load_message(database, own, id)).collect();
        self.context.profile.read(load).await
    }

    /// Marks the messages from `contact` as read on this device: those up to the entry at `through`, or
    /// all stored ones. The contact is not told.
    pub async fn mark_read(
        &self,
        contact: impl Into<ConversationId>,
        through: Option<Cursor>,
    ) -> Result<()> {
        let contact = contact.into().to_address();
        self.context
            .profile
            .write(move |database| store_read_marker(database, contact, through))
            .await
    }

    /// Replaces the content of a message that any device of this account has sent.
    ///
    /// The edit applies to this profile at once, and the call waits until the home has saved it. It is
    /// delivered like a silent message, under the returned key.
    pub async fn edit_message(&self, id: MessageId, content: impl Into<Bytes>) -> Result<Saved> {
        let (own, content) = (self.context.to_recipient(), content.into());

        self.update_conversations().await?;
        let (row_id, is_to_group) = self
            .context
            .profile
            .write(move |database| {
                Ok((queue_edit(database, own, id, content)?, has_queued_group_messages(database)?))
            })
            .await?;
        if is_to_group {
            self.start_inbox();
        }
        Ok(Saved::new(id, self.wait_for_saved_row(row_id).await?))
    }

    /// Deletes a message and its edits permanently from the devices in `scope`. It is safe to repeat.
    ///
    /// The plaintext leaves this profile's files at once. For a wider scope, the call then waits until
    /// the home has saved the deletion; if it is cancelled, the deletion stays in the outbox.
    pub async fn delete_message(&self, id: MessageId, scope: Scope) -> Result<()> {
        let own = self.context.to_recipient();
        self.update_conversations().await?;
        let delete =
            self.context.profile.erase(move |database| delete_message(database, own, id, scope));
        let Some(row_id) = delete.await? else { return Ok(()) };
        self.wait_for_saved_row(row_id).await?;
        self.context.delete_released_attachments().await
    }

    /// Stores the outcomes that the outbox holds, indexes the history and erases the expired messages.
    pub(super) async fn update_conversations(&self) -> Result<()> {
        let profile = &self.context.profile;
        self.enqueue(Vec::new()).await?;
        // Each page is a transaction, so that the first call on a long history blocks no other write.
        while profile.write(index_history_page).await? && !profile.read(is_history_indexed).await? {
        }
        self.context.erase_expired_messages().await.map(drop)
    }
}
