//! `vireo outbox`.

use anyhow::Result;
use serde_json::json;
use vireo_client::{ConversationId, OutboxMessage};

use super::contact::Contacts;
use super::{Invocation, Subcommands};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the messages that the home has not saved yet
    List,
    /// Remove a queued message, so that it is never sent
    Cancel {
        /// Id printed by `vireo outbox list`
        id: u64,
    },
}

pub(super) async fn run_command(
    subcommands: Subcommands<Command>,
    invocation: &Invocation,
) -> Result<()> {
    let client = invocation.open_client().await?;
    match subcommands.command {
        Command::List => {
            let (messages, contacts) = (client.list_outbox().await?, Contacts::load(client).await?);
            messages.iter().try_for_each(|message| print_message(invocation, &contacts, message))
        }
        Command::Cancel { id } => {
            client.cancel_message(id).await?;
            let value = json!({ "id": id, "cancelled": true });
            invocation.output.print_result(&value, format_args!("Message {id} is cancelled."))
        }
    }
}

fn print_message(
    invocation: &Invocation,
    contacts: &Contacts,
    message: &OutboxMessage,
) -> Result<()> {
    let OutboxMessage { id, recipient, key, idempotency_key, length, excerpt } = message;
    let state = if key.is_some() { "sending" } else { "queued" };
    let excerpt: String = String::from_utf8_lossy(excerpt).chars().take(EXCERPT_LENGTH).collect();
    let value = json!({
        "id": id,
        "recipient": ConversationId::from(*recipient),
        "state": state,
        "message_key": key,
        "idempotency_key": idempotency_key,
        "length": length,
        "excerpt": excerpt,
    });
    let (recipient, excerpt) = (contacts.format_account(*recipient), excerpt.replace('\n', " "));
    let text = format_args!("{id:>4}  {state:<7}  to {recipient}, {length} bytes: {excerpt}");
    invocation.output.print_result(&value, text)
}

const EXCERPT_LENGTH: usize = 60;
