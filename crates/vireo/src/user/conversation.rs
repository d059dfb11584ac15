//! `vireo conversation`.

use anyhow::Result;
use serde_json::json;
use vireo_client::{ConversationMessage, MessageKey, SentStatus};

use super::Invocation;
use super::contact::Contacts;
use super::status::describe_expiry;
use super::timeline::{add_content_field, describe_content, format_time};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Account id or contact name of the other person
    account: String,
    /// Maximum number of messages
    #[arg(long, default_value_t = 50)]
    limit: usize,
    /// Print only messages that are older than this one
    #[arg(long, value_name = "MESSAGE_KEY")]
    before: Option<MessageKey>,
    /// Print only the messages stored in the profile, without waiting for the home
    #[arg(long)]
    offline: bool,
}

pub(super) async fn print_conversation(
    arguments: Arguments,
    invocation: &Invocation,
) -> Result<()> {
    let Arguments { account, mut limit, mut before, offline } = arguments;
    let client = invocation.open_client().await?;
    let contacts = Contacts::load(client).await?;
    let contact = contacts.resolve_account(&account)?;
    if !offline {
        let fetch = async { tokio::try_join!(client.synchronize(), client.refresh_outcomes()) };
        invocation.wait_for("the home (try --offline)", fetch).await?;
    }
    loop {
        let page = client.read_conversation(contact, before, limit).await?;
        let Some(last) = page.last() else { return Ok(()) };
        (before, limit) = (Some(last.key), limit - page.len());
        page.iter().try_for_each(|message| print_message(invocation, &contacts, message))?;
    }
}

fn print_message(
    invocation: &Invocation,
    contacts: &Contacts,
    message: &ConversationMessage,
) -> Result<()> {
    let ConversationMessage { sender, device, key, content, status } = message;
    let mut value = json!({
        "direction": if status.is_some() { "sent" } else { "received" },
        "sender": sender,
        "device": device,
        "message_key": key,
        "sent_at_ms": key.timestamp(),
    });
    add_content_field(&mut value, content);
    if let Some(outbox_id) = message.get_outbox_id() {
        value["outbox_id"] = outbox_id.into();
    }
    let mut author = contacts.format_account(*sender).to_string();
    if let Some(status) = *status {
        let (name, reason) = match status {
            SentStatus::Pending => ("pending", None),
            SentStatus::Delivered => ("delivered", None),
            SentStatus::Unknown => ("unknown", None),
            SentStatus::Expired(reason) => {
                ("expired", Some((json!(reason), describe_expiry(reason).to_owned())))
            }
            SentStatus::Refused(code) => ("refused", Some((json!(code), code.name().to_owned()))),
            SentStatus::Unreadable(reason) => {
                ("unreadable", Some((json!(reason), reason.to_string())))
            }
        };
        value["status"] = name.into();
        author = format!("you ({name})");
        if let Some((reason, cause)) = reason {
            value["reason"] = reason;
            author = format!("you ({name}: {cause})");
        }
    }
    let text = format!("{}  {author}: {}", format_time(key.timestamp()), describe_content(content));
    invocation.output.print_result(&value, text)
}
