//! Finds an attachment among the stored messages, and reports one that is unavailable.

use std::collections::BTreeSet;

use rusqlite::Connection;
use vireo_protocol::Timestamp;
use vireo_protocol::attachment::AttachmentId;

use super::index::index_history;
use super::reading::load_message;
use crate::payload::notice::Notice;
use crate::peer::Recipient;
use crate::profile::attachments::{list_received_messages, list_sent_messages, record_report};
use crate::profile::outbox::queue_notice;
use crate::{Attachment, MessageId, Result};

/// The history must be indexed.
pub(crate) fn find_attachment(
    database: &Connection,
    own: Recipient,
    id: AttachmentId,
) -> Result<Option<Attachment>> {
    let sent = list_sent_messages(database, id)?.into_iter().map(|id| (own.account, id));
    for (author, message_id) in sent.chain(list_received_messages(database, id)?) {
        let message = load_message(database, own, MessageId::new(author, message_id))?;
        let mut attachments = message.into_iter().flat_map(|message| message.attachments);
        if let Some(attachment) = attachments.find(|attachment| attachment.id() == id) {
            return Ok(Some(attachment));
        }
    }
    Ok(None)
}

/// Queues a notice to each account that has sent the attachment `id`, at most once a day.
pub(crate) fn report_unavailable_attachment(
    database: &Connection,
    id: AttachmentId,
    now: Timestamp,
) -> Result<()> {
    index_history(database)?;
    if record_report(database, id, now)? {
        let senders = list_received_messages(database, id)?.into_iter().map(|(sender, _)| sender);
        for sender in BTreeSet::from_iter(senders) {
            queue_notice(database, sender, Notice::AttachmentUnavailable { id })?;
        }
    }
    Ok(())
}
