//! `vireo status`, and the output format of a message's status.

use anyhow::Result;
use serde::Serialize;
use vireo_client::{
    Attachment, ConversationId, ExpiryReason, MessageId, MessageKey, MessageStatus,
};

use super::Invocation;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Key printed by `vireo send`
    message_key: MessageKey,
}

pub(super) async fn show_status(arguments: Arguments, invocation: &Invocation) -> Result<()> {
    let key = arguments.message_key;
    let status =
        invocation.wait_for("the home", invocation.open_client().await?.get_status(key)).await?;
    StatusLine::new(key, None, status).print_status(invocation)
}

#[derive(Serialize)]
pub(super) struct StatusLine {
    message_key: MessageKey,
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<ExpiryReason>,
    #[serde(skip_serializing_if = "Option::is_none")]
    recipient: Option<ConversationId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message_id: Option<MessageId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    attachments: Vec<serde_json::Value>,
}

impl StatusLine {
    pub fn new(
        message_key: MessageKey,
        recipient: Option<ConversationId>,
        status: MessageStatus,
    ) -> Self {
        let (status, reason) = match status {
            MessageStatus::Pending => ("pending", None),
            MessageStatus::Overdue => ("overdue", None),
            MessageStatus::Delivered => ("delivered", None),
            MessageStatus::Expired(reason) => ("expired", Some(reason)),
            MessageStatus::Unknown => ("unknown", None),
        };
        Self { message_key, status, reason, recipient, message_id: None, attachments: Vec::new() }
    }

    pub fn with_id(self, id: MessageId) -> Self {
        Self { message_id: Some(id), ..self }
    }

    pub fn with_attachments(self, attachments: &[Attachment]) -> Self {
        Self {
            attachments: attachments.iter().map(super::attachment::convert_to_json).collect(),
            ..self
        }
    }

    pub fn print_status(&self, invocation: &Invocation) -> Result<()> {
        let cause =
            self.reason.map(|reason| format!(": {}", describe_expiry(reason))).unwrap_or_default();
        invocation
            .output
            .print_result(self, format_args!("{}  {}{cause}", self.message_key, self.status))
    }
}

pub(super) fn describe_expiry(reason: ExpiryReason) -> &'static str {
    match reason {
        ExpiryReason::Deadline => "the delivery window ended",
        ExpiryReason::AccountNotFound => "the recipient's account does not exist",
        ExpiryReason::SenderBlocked => "the recipient or its relay has blocked this account",
        ExpiryReason::AccountClosed => "the recipient's account is closed",
        ExpiryReason::AccountSuspended => "the home's operator has suspended this account",
        ExpiryReason::RecipientBlocked => {
            "the home's operator has blocked the recipient or its relay"
        }
        ExpiryReason::TimelineFull => "the timeline had no space for this sent copy",
        ExpiryReason::InvalidSignature => "the sending device's signature is invalid",
    }
}
