//! `vireo chat`.

use anyhow::Result;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use vireo_client::{
    Client, ConversationId, Cursor, Draft, EntryKind, GroupId, MessageStatus, Outgoing,
};

use super::Invocation;
use super::contact::Contacts;
use super::content::read_stdin_lines;
use super::status::{StatusLine, describe_expiry};
use super::timeline::{convert_to_json, describe_entry, get_sender, read_sent_contents};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Account id, address or contact name of the other person
    account: String,
}

pub(super) async fn run_chat(arguments: Arguments, invocation: &Invocation) -> Result<()> {
    let output = invocation.output;
    let client = invocation.open_client().await?;
    let contacts =
        Contacts::load_for(invocation, client, std::slice::from_ref(&arguments.account)).await?;
    let peer = contacts.resolve_recipient(&arguments.account)?;
    output.print_note(
        "Enter sends a line and Ctrl-D ends the chat. ✓ saved, ✓✓ delivered, ✗ expired.",
    );
    let stored = client.get_history_cursor().await?;
    let start = Cursor { position: stored.position.saturating_sub(RECENT_ENTRY_COUNT), ..stored };
    let mut timeline = client.stream_timeline(Some(start));
    let mut lines = read_stdin_lines();
    let mut unresolved = FuturesUnordered::new();
    loop {
        tokio::select! {
            line = lines.next(), if unresolved.len() < MAX_UNRESOLVED_MESSAGES => {
                let Some(line) = line.transpose()? else { break };
                if !line.is_empty() {
                    for outgoing in client.enqueue(vec![Draft::new(peer.to_address(), line.clone())]).await? {
                        unresolved.push(print_marks(invocation, client, outgoing, line.clone()));
                    }
                }
            }
            entry = timeline.next_entry() => {
                let mut entry = entry?;
                if is_shown(&entry.kind, peer) {
                    if let EntryKind::Sent { messages, .. } = &mut entry.kind {
                        messages.retain(|message| message.recipient == peer);
                    }
                    let sent = read_sent_contents(client, std::slice::from_ref(&entry)).await?;
                    contacts.load_addresses(client, get_sender(&entry)).await?;
                    let text = describe_entry(&contacts, &sent, &entry);
                    output.print_result(&convert_to_json(&sent, &entry), text)?;
                }
            }
            Some(result) = unresolved.next() => result?,
        }
    }
    let goal = "the last delivery marks (the messages are not cancelled)";
    while let Some(result) =
        invocation.wait_for(goal, async { Ok(unresolved.next().await) }).await?
    {
        result?;
    }
    Ok(())
}

async fn print_marks(
    invocation: &Invocation,
    client: &Client,
    outgoing: Outgoing,
    line: Bytes,
) -> Result<()> {
    let excerpt: String = String::from_utf8_lossy(&line).chars().take(EXCERPT_LENGTH).collect();
    let saved = outgoing.wait_until_saved().await?;
    let print_mark = |status| {
        let text = match status {
            MessageStatus::Pending | MessageStatus::Overdue => format!("  ✓  {excerpt}"),
            MessageStatus::Delivered => format!("  ✓✓ {excerpt}"),
            MessageStatus::Expired(reason) => {
                format!("  ✗  {excerpt} ({})", describe_expiry(reason))
            }
            MessageStatus::Unknown => format!("  ?  {excerpt} (the outcome was lost with a relay)"),
        };
        invocation.output.print_result(&StatusLine::new(saved.key, None, status), text)
    };
    let mut outcome = std::pin::pin!(client.wait_for_outcome(saved.key));
    // A prompt delivery gets one line instead of two.
    if let Ok(status) = tokio::time::timeout(SAVED_MARK_DELAY, &mut outcome).await {
        return print_mark(status?);
    }
    print_mark(saved.status)?;
    print_mark(outcome.await?)
}

/// Returns whether an entry concerns `peer` or the whole account.
fn is_shown(kind: &EntryKind, conversation: ConversationId) -> bool {
    let peer = conversation.to_address();
    match *kind {
        EntryKind::Message { sender, group, .. } | EntryKind::Edited { sender, group, .. } => {
            group.map_or(sender, GroupId::to_address) == peer
        }
        EntryKind::GroupChanged { group, .. }
        | EntryKind::GroupMessagesMissing { group, .. }
        | EntryKind::GroupMessageRefused { group, .. } => group.to_address() == peer,
        EntryKind::Unreadable { claimed_sender: account, .. }
        | EntryKind::Expired { recipient: account, .. }
        | EntryKind::Unknown { recipient: account, .. }
        | EntryKind::SendFailed { recipient: account, .. } => account == peer,
        EntryKind::RepairFailed { sender, recipient, .. } => sender == peer || recipient == peer,
        EntryKind::Deleted { sender, is_for_everyone, .. } => sender == peer && is_for_everyone,
        EntryKind::Sent { ref messages, .. } => {
            messages.iter().any(|message| message.recipient == conversation)
        }
        EntryKind::Control | EntryKind::Erased { .. } => false,
        _ => true,
    }
}

const RECENT_ENTRY_COUNT: u64 = 20;
const EXCERPT_LENGTH: usize = 40;
const MAX_UNRESOLVED_MESSAGES: usize = 1024;
const SAVED_MARK_DELAY: std::time::Duration = std::time::Duration::from_millis(300);
