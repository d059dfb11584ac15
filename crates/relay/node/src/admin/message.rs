//! Explains where one message is.

use serde::{Deserialize, Serialize};
use vireo_core::{AdminQuery, AdminResponse, QueuedFlow};
use vireo_protocol::{AccountId, ApiError, ErrorCode, ExpiryReason, MessageKey, MessageStatus};

use crate::admin::{Backend, LinkStatus};

/// The status of a message and its cause.
#[derive(Debug, Serialize, Deserialize)]
pub struct MessageReport {
    /// The message's key.
    pub message_key: MessageKey,
    /// The status that the sender sees.
    pub status: MessageStatus,
    /// The message's flow, while it is unresolved.
    pub queue: Option<QueuedFlow>,
    /// Why the message has this status.
    pub explanation: String,
}

pub(crate) async fn locate_message(
    backend: &dyn Backend,
    sender: AccountId,
    key: MessageKey,
) -> Result<MessageReport, ApiError> {
    let query = AdminQuery::LocateMessage { sender, key };
    let AdminResponse::Message { status: Some(status), flow } =
        backend.query_account(sender, query).await?
    else {
        let detail = format!(
            "this relay has no record of message {key} from {sender}: it was never saved, its \
             delivery window has ended, or the sender has another home"
        );
        return Err(ApiError::new(ErrorCode::NotFound, detail));
    };
    let explanation = match flow {
        Some(flow) => explain_delay(backend, &flow, key),
        None => explain_status(status).to_owned(),
    };
    Ok(MessageReport { message_key: key, status, queue: flow, explanation })
}

fn explain_status(status: MessageStatus) -> &'static str {
    match status {
        MessageStatus::Pending | MessageStatus::Overdue => "it is in the sender's outbox",
        MessageStatus::Delivered => "the recipient's home has appended it to the timeline",
        MessageStatus::Unknown => {
            "its outcome was lost in a recovery of the sender or the recipient"
        }
        MessageStatus::Expired(reason) => match reason {
            ExpiryReason::Deadline => "its delivery window ended",
            ExpiryReason::AccountNotFound => "the recipient is not registered",
            ExpiryReason::SenderBlocked => "the recipient or its operator has blocked the sender",
            ExpiryReason::AccountClosed => "the recipient's account is closed or deleted",
            ExpiryReason::AccountSuspended => "the sender was suspended or deleted",
            ExpiryReason::RecipientBlocked => "the recipient or its home was blocked",
            ExpiryReason::TimelineFull => "the timeline had no space for this sent copy",
            ExpiryReason::InvalidSignature => "the device's signature is invalid",
        },
    }
}

fn explain_delay(backend: &dyn Backend, flow: &QueuedFlow, key: MessageKey) -> String {
    let Some(peer) = flow.peer else {
        return "the directory has not answered the lookup of the recipient's home".into();
    };
    let link = backend.list_links().into_iter().find(|(id, _)| *id == peer);
    let cause = match link.map(|(_, link)| link).unwrap_or_default() {
        LinkStatus { is_blocked: true, .. } => {
            "is blocked, by `admin block` or peers.blocklist".into()
        }
        LinkStatus { is_paused: true, .. } => "is paused; `vireo admin resume` resumes it".into(),
        LinkStatus { is_connected: false, last_error: Some(error), .. } => {
            format!("is unreachable: {error}")
        }
        _ if key > flow.oldest_key => {
            format!("has not confirmed the flow's earlier message {}", flow.oldest_key)
        }
        _ if key > flow.transmitted_through => "has not granted the credit to transmit it".into(),
        _ => "has not confirmed it; if this lasts, the recipient is moving, or the recipient's \
              mailbox or that relay's disk is full"
            .into(),
    };
    format!("the recipient's home {peer} {cause}")
}
