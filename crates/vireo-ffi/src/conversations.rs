//! The calls that read, edit and delete stored messages.

use vireo_client::{Cursor, Scope};

use crate::addresses::resolve_conversation;
use crate::messages::{Conversation, ConversationMessage};
use crate::records::{Outcome, parse_text};
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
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
}
