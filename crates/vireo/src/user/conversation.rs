//! `vireo conversation`.

use anyhow::Result;
use serde_json::{Value, json};
use vireo_client::{Conversation, ConversationMessage, MessageKey, SentStatus};

use super::Invocation;
use super::attachment::{add_attachments_field, describe_attachments};
use super::contact::Contacts;
use super::status::describe_expiry;
use super::timeline::{add_attribute_fields, add_content_field, describe_content, format_time};
use crate::error::CodedError;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Account id, address, contact name or group id; `list` or nothing lists the conversations
    account: Option<String>,
    /// Maximum number of messages or conversations [default: 50 messages, all conversations]
    #[arg(long)]
    limit: Option<usize>,
    /// Print only messages that are older than this one
    #[arg(long, value_name = "MESSAGE_KEY")]
    before: Option<MessageKey>,
    /// Print only the messages stored in the profile, without waiting for the home
    #[arg(long)]
    offline: bool,
    /// Print each message's id, for `vireo message`
    #[arg(long)]
    ids: bool,
    /// Mark the contact's messages as read on this device
    #[arg(long)]
    mark_read: bool,
}

pub(super) async fn print_conversation(
    arguments: Arguments,
    invocation: &Invocation,
) -> Result<()> {
    let Arguments { account, limit, mut before, offline, ids, mark_read } = arguments;
    let client = invocation.open_client().await?;
    let contacts = Contacts::load_for(invocation, client, account.as_slice()).await?;
    let contact = match account.map(|name| (contacts.resolve_recipient(&name), name)) {
        // A contact may be named `list`.
        Some((Err(_), name)) if name == "list" => None,
        resolved => resolved.map(|(contact, _)| contact).transpose()?,
    };
    if contact.is_none() && (before.is_some() || mark_read) {
        return Err(CodedError::new("usage", "--before and --mark-read need an ACCOUNT").into());
    }
    if !offline {
        let fetch = async { tokio::try_join!(client.synchronize(), client.refresh_outcomes()) };
        invocation.wait_for("the home (try --offline)", fetch).await?;
    }
    let Some(contact) = contact else {
        let mut conversations = client.list_conversations().await?;
        conversations.truncate(limit.unwrap_or(usize::MAX));
        let accounts = conversations.iter().flat_map(|conversation| {
            [conversation.contact.to_address(), conversation.last_message.sender]
        });
        contacts.load_addresses(client, accounts).await?;
        return invocation.output.print_results(conversations.into_iter().map(|conversation| {
            let (mut value, text) = format_message(&contacts, &conversation.last_message, ids);
            let Conversation { contact, unread_count, address, is_request, .. } = conversation;
            value =
                json!({ "contact": contact, "address": address, "request": is_request, "unread_count": unread_count, "last_message": value });
            let excerpt = text.lines().next().unwrap_or_default();
            (
                Some(value),
                format!("{}  {unread_count} unread{}  {excerpt}", contacts.format_account(contact), if is_request { " (request)" } else { "" }),
            )
        }));
    };
    if mark_read {
        client.mark_read(contact, None).await?;
    }
    let mut limit = limit.unwrap_or(DEFAULT_MESSAGE_COUNT);
    loop {
        let page = client.read_conversation(contact, before, limit).await?;
        let Some(last) = page.last() else { return Ok(()) };
        (before, limit) = (Some(last.key), limit - page.len());
        contacts.load_addresses(client, page.iter().map(|message| message.sender)).await?;
        let lines = page.iter().map(|message| format_message(&contacts, message, ids));
        invocation.output.print_results(lines.map(|(value, text)| (Some(value), text)))?;
    }
}

fn format_message(
    contacts: &Contacts,
    message: &ConversationMessage,
    has_id: bool,
) -> (Value, String) {
    let ConversationMessage { id, sender, device, key, content, revision, status, .. } = message;
    let mut value = json!({
        "direction": if status.is_some() { "sent" } else { "received" },
        "sender": sender,
        "device": device,
        "message_key": key,
        "sent_at_ms": key.timestamp(),
        "message_id": id,
        "revision": revision,
    });
    add_attribute_fields(&mut value, message.expires_at, message.is_silent);
    add_content_field(&mut value, content);
    add_attachments_field(&mut value, &message.attachments);
    if let Some(outbox_id) = message.get_outbox_id() {
        value["outbox_id"] = outbox_id.into();
    }
    let mut author = contacts.format_account(*sender).to_string();
    if let Some(status) = *status {
        author = format!("you ({})", add_status_fields(&mut value, status));
    }
    if *revision > 0 {
        author += " (edited)";
    }
    let id = if has_id { format!("{id}  ") } else { String::new() };
    (
        value,
        format!(
            "{id}{}  {author}: {}{}",
            format_time(key.timestamp()),
            describe_content(content),
            describe_attachments(&message.attachments)
        ),
    )
}

/// Adds `status` and its reason to `value`, and returns their description.
pub(super) fn add_status_fields(value: &mut Value, status: SentStatus) -> String {
    let (name, reason) = match status {
        SentStatus::Pending => ("pending", None),
        SentStatus::Delivered => ("delivered", None),
        SentStatus::Unknown => ("unknown", None),
        SentStatus::Expired(reason) => {
            ("expired", Some((json!(reason), describe_expiry(reason).to_owned())))
        }
        SentStatus::Refused(code) => ("refused", Some((json!(code), code.name().to_owned()))),
        SentStatus::Unreadable(reason) => ("unreadable", Some((json!(reason), reason.to_string()))),
    };
    value["status"] = name.into();
    let Some((reason, cause)) = reason else { return name.to_owned() };
    value["reason"] = reason;
    format!("{name}: {cause}")
}

const DEFAULT_MESSAGE_COUNT: usize = 50;
