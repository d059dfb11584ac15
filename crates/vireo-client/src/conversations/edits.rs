//! Queues the edit of a sent message.

use bytes::Bytes;
use rusqlite::Connection;

use super::deletion::is_deleted;
use super::index::{KnownMessage, find_message};
use super::reading::load_message;
use crate::draft::check_content_length;
use crate::message_id::HeaderId;
use crate::payload::attributes::{Attributes, Edit, Expiry};
use crate::peer::Recipient;
use crate::profile::attributes::{list_edits, load_attributes, store_attributes};
use crate::profile::groups::GroupSummary;
use crate::profile::outbox::{RowId, insert_draft_with_id};
use crate::{Draft, Error, GroupId, MessageId, Result};

pub(crate) fn queue_edit(
    database: &Connection,
    own: Recipient,
    id: MessageId,
    content: Bytes,
) -> Result<RowId> {
    let KnownMessage { author, target, recipient } = find_message(database, own.account, id)?;
    let Some(recipient) = recipient else {
        return Err(Error::InvalidArgument(format!("only its author {author} can edit {id}")));
    };
    check_content_length(recipient, &content)?;
    if let Some(group) = GroupId::from_address(recipient) {
        GroupSummary::load_for_sending(database, group)?;
    }
    let message = load_message(database, own, id)?;
    let (Some(message), false) = (message, is_deleted(database, author, target.id)?) else {
        return Err(Error::InvalidArgument(format!("message {id} has been deleted")));
    };
    // The edit of a message to the own account is shown only once it has arrived.
    let queued_revision = list_edits(database, target.id)?.first().map_or(0, |edit| edit.1);
    let revision = message.revision.max(queued_revision).saturating_add(1);
    let expiry = message.expires_at.map(Expiry::At);
    let attributes = Attributes {
        is_silent: true,
        expiry: expiry.or(load_attributes(database, target.id)?.expiry),
        edit: Some(Edit { target, revision }),
        has_attachments: false,
    };
    let edit_id = HeaderId::generate();
    let (row_id, _) = insert_draft_with_id(database, &Draft::new(recipient, content), edit_id)??;
    store_attributes(database, edit_id, attributes).map(|()| row_id)
}
