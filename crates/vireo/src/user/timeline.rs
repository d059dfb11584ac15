//! `vireo timeline`.

use std::collections::HashMap;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use vireo_client::{
    AccountId, Client, ConversationId, ConversationMessage, Cursor, Entry, EntryKind,
    EphemeralMessage, Error, GroupChange, GroupChangeKind, GroupId, MessageId, SentMessage,
    Timestamp,
};

use super::Invocation;
use super::attachment::{add_attachments_field, describe_attachments};
use super::contact::Contacts;
use super::status::describe_expiry;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Start after this position of the latest incarnation, or after INCARNATION:POSITION
    #[arg(long, value_name = "POSITION", value_parser = parse_position)]
    after: Option<(Option<u64>, u64)>,
    /// Keep printing entries as they arrive
    #[arg(long)]
    follow: bool,
    /// Also print ephemeral messages, which have no position
    #[arg(long, requires = "follow")]
    ephemeral: bool,
    /// Print only the entries stored in the profile, without waiting for the home
    #[arg(long, conflicts_with = "follow")]
    offline: bool,
    /// After a recovery, first fetch the unread entries that this relay still holds
    #[arg(long, value_name = "URL", conflicts_with = "offline")]
    former_home: Option<String>,
}

pub(super) async fn print_timeline(arguments: Arguments, invocation: &Invocation) -> Result<()> {
    let client = invocation.open_client().await?;
    let contacts = Contacts::load(client).await?;
    if let Some(url) = &arguments.former_home {
        invocation.wait_for("the former home", client.fetch_archive(url)).await?;
    }
    let mut end = None;
    if !arguments.follow && !arguments.offline {
        let synchronize = async {
            match client.synchronize().await {
                Err(error @ Error::LoginRefused(_)) if arguments.former_home.is_some() => {
                    tracing::warn!(%error, "printing only the stored entries");
                    Ok(None)
                }
                result => result.map(Some),
            }
        };
        end = invocation.wait_for("the home (try --offline)", synchronize).await?;
    }
    let mut after = resolve_cursor(client, &arguments).await?;
    if arguments.follow {
        let follow = async {
            let mut timeline = client.stream_timeline(after);
            loop {
                print_entries(invocation, client, &contacts, &timeline.next_entries().await?)
                    .await?;
            }
        };
        return tokio::select! {
            biased;
            result = print_ephemerals(invocation, client, &contacts), if arguments.ephemeral => result,
            result = follow => result,
        };
    }
    while end.is_none() || after < end {
        let entries = client.read_history(after).await?;
        let Some(last) = entries.last() else { break };
        after = Some(last.cursor);
        print_entries(invocation, client, &contacts, &entries).await?;
    }
    Ok(())
}

async fn print_ephemerals(
    invocation: &Invocation,
    client: &Client,
    contacts: &Contacts,
) -> Result<()> {
    let mut stream = client.stream_ephemerals();
    loop {
        let EphemeralMessage { sender, device, content, group, .. } = stream.next_message().await?;
        let mut value = json!({ "kind": "ephemeral", "sender": sender, "device": device });
        add_group_field(&mut value, group);
        add_content_field(&mut value, &content);
        let text = format!(
            "   ~  {}: {}",
            format_sender(contacts, sender, group),
            describe_content(&content)
        );
        invocation.output.print_result(&value, text)?;
    }
}

/// The current content of the messages in `Sent` entries, except the deleted ones.
pub(super) type SentContents = HashMap<MessageId, ConversationMessage>;

pub(super) async fn read_sent_contents(client: &Client, entries: &[Entry]) -> Result<SentContents> {
    let mut ids = Vec::new();
    for entry in entries {
        if let EntryKind::Sent { messages, .. } = &entry.kind {
            ids.extend(messages.iter().map(|message| message.id));
        }
    }
    let messages = if ids.is_empty() { Vec::new() } else { client.read_messages(ids).await? };
    Ok(messages.into_iter().flatten().map(|message| (message.id, message)).collect())
}

async fn print_entries(
    invocation: &Invocation,
    client: &Client,
    contacts: &Contacts,
    entries: &[Entry],
) -> Result<()> {
    let (output, sent) = (invocation.output, read_sent_contents(client, entries).await?);
    contacts.load_addresses(client, entries.iter().filter_map(get_sender)).await?;
    let convert_entry = |entry| {
        let mut value = convert_to_json(&sent, entry);
        if let Some(address) = get_sender(entry).and_then(|sender| contacts.get_address(sender)) {
            value["sender_address"] = json!(address);
        }
        value
    };
    output.print_results(entries.iter().map(|entry| {
        (output.is_json().then(|| convert_entry(entry)), format_entry(contacts, &sent, entry))
    }))
}

/// Returns the verified author of a message, an edit or an invitation.
pub(super) fn get_sender(entry: &Entry) -> Option<AccountId> {
    match entry.kind {
        EntryKind::Message { sender, .. }
        | EntryKind::Edited { sender, .. }
        | EntryKind::GroupInvitation { inviter: sender, .. } => Some(sender),
        _ => None,
    }
}

fn format_entry(contacts: &Contacts, sent: &SentContents, entry: &Entry) -> impl fmt::Display {
    fmt::from_fn(|formatter| {
        let position = match entry.cursor {
            Cursor { incarnation: 1, position } => position.to_string(),
            Cursor { incarnation, position } => format!("{incarnation}:{position}"),
        };
        let time = format_time(entry.appended_at);
        write!(formatter, "{position:>4}  {time}  {}", describe_entry(contacts, sent, entry))
    })
}

pub(super) fn describe_entry(contacts: &Contacts, sent: &SentContents, entry: &Entry) -> String {
    match &entry.kind {
        EntryKind::Message { sender, content, group, attachments, .. } => {
            let sender = format_sender(contacts, *sender, *group);
            format!("{sender}: {}{}", describe_content(content), describe_attachments(attachments))
        }
        EntryKind::Expired { recipient, key, reason } => {
            let recipient = contacts.format_account(*recipient);
            format!("* message {key} to {recipient} expired: {}", describe_expiry(*reason))
        }
        EntryKind::Unknown { recipient, key } => {
            let recipient = contacts.format_account(*recipient);
            format!("* the outcome of message {key} to {recipient} is unknown")
        }
        EntryKind::Reset if entry.cursor.incarnation > 1 && entry.cursor.position == 1 => {
            "* the account was recovered; earlier unread messages may be lost".to_owned()
        }
        EntryKind::Reset => "* this entry was lost to disk damage at the home".to_owned(),
        EntryKind::HomeChanged { home, .. } => format!(
            "* a drain or a takeover has moved this account to {home}; `vireo account move` chooses another relay"
        ),
        EntryKind::DeviceLinked { device } => format!("* {device} was linked"),
        EntryKind::Unreadable { claimed_sender, key, reason } => {
            let sender = contacts.format_account(*claimed_sender);
            format!("* message {key}, which claims to be from {sender}, is unreadable: {reason}")
        }
        EntryKind::Dropped { first_position } => {
            format!("* the entries from position {first_position} are no longer retained")
        }
        EntryKind::SendFailed { recipient, key, reason, .. } => {
            let recipient = contacts.format_account(*recipient);
            format!("* the home refused message {key} to {recipient}: {}", reason.name())
        }
        EntryKind::RepairFailed { sender, recipient, key, reason } => {
            let [sender, recipient] = [sender, recipient].map(|id| contacts.format_account(*id));
            format!("* message {key} from {sender} to {recipient} stays unreadable: {reason}")
        }
        EntryKind::DevicesChanged { added, removed } => {
            let added = added.iter().map(|device| format!("{device} was added"));
            let removed = removed.iter().map(|device| format!("{device} was removed"));
            format!("* {}", added.chain(removed).collect::<Vec<_>>().join("; "))
        }
        EntryKind::SentMessagesMissing { device, key } => {
            let time = format_time(key.timestamp());
            format!("* conversations here may lack messages that {device} sent around {time}")
        }
        EntryKind::Resent { recipient, device, keys } => {
            let recipient = contacts.format_account(*recipient);
            let keys: Vec<_> = keys.iter().map(ToString::to_string).collect();
            format!("* sent again to {device} of {recipient}: {}", keys.join(", "))
        }
        EntryKind::Sent { messages, .. } => {
            let lines = messages.iter().map(|SentMessage { id, recipient, is_edit, .. }| {
                let content = sent.get(id).map_or("(deleted)".to_owned(), |message| {
                    describe_content(&message.content) + &describe_attachments(&message.attachments)
                });
                let action = if *is_edit { "edited a message to" } else { "sent to" };
                format!(
                    "* another device {action} {}: {content}",
                    contacts.format_account(*recipient)
                )
            });
            lines.collect::<Vec<_>>().join("\n      ")
        }
        EntryKind::Edited { sender, content, id, .. } => {
            format!(
                "* {} edited {id}: {}",
                contacts.format_account(*sender),
                describe_content(content)
            )
        }
        EntryKind::Deleted { sender, id, is_for_everyone, .. } => {
            let scope = if *is_for_everyone { "everyone" } else { "this account" };
            format!("* {id} from {} was deleted for {scope}", contacts.format_account(*sender))
        }
        EntryKind::Erased { sender, .. } => {
            format!("* a deleted message from {}", contacts.format_account(*sender))
        }
        EntryKind::GroupInvitation { group, name, inviter } => {
            let inviter = contacts.format_account(*inviter);
            format!(
                "* {inviter} invites to {name:?}; answer with `vireo group accept {group}` or `leave`"
            )
        }
        EntryKind::GroupChanged { group, changes } => {
            let changes =
                Vec::from_iter(changes.iter().map(|change| describe_change(contacts, change)));
            format!("* in {group}, {}", changes.join("; "))
        }
        EntryKind::GroupMessagesMissing { group, sender, key } => {
            let (sender, time) = (contacts.format_account(*sender), format_time(key.timestamp()));
            format!(
                "* {sender} wrote to {group} until {time} without knowing of this account's addition"
            )
        }
        EntryKind::AddressConflict { address, pinned, claimant } => {
            format!("* {claimant} claims {address}, which stays pinned to {pinned}")
        }
        EntryKind::GroupMessageRefused { group, sender, .. } => {
            format!(
                "* a message from {} is refused: it is no member of {group}",
                contacts.format_account(*sender)
            )
        }
        EntryKind::AttachmentUnavailable { recipient, attachment } => format!(
            "* {} cannot download an attachment; run `vireo attachment restore {attachment} --file FILE`",
            contacts.format_account(*recipient)
        ),
        EntryKind::Control => "* control message between devices".to_owned(),
    }
}

fn describe_change(contacts: &Contacts, change: &GroupChange) -> String {
    let [author, account] = [change.author, change.account].map(|id| contacts.format_account(id));
    match change.kind {
        GroupChangeKind::Added => format!("{author} added {account}"),
        GroupChangeKind::Removed => format!("{author} removed {account}"),
        GroupChangeKind::Left => format!("{account} left"),
        GroupChangeKind::Promoted => format!("{account} became an admin"),
        GroupChangeKind::Demoted => format!("{account} is no longer an admin"),
        GroupChangeKind::Disputed => {
            format!("{author} sends nothing to {account} until an admin adds it again")
        }
    }
}

fn format_sender(contacts: &Contacts, sender: AccountId, group: Option<GroupId>) -> String {
    let sender = contacts.format_account(sender);
    group.map_or(sender.clone(), |group| format!("{sender} in {group}"))
}

fn add_group_field(value: &mut Value, group: Option<GroupId>) {
    if let Some(group) = group {
        value["group"] = json!(group);
    }
}

pub(super) fn convert_to_json(sent: &SentContents, entry: &Entry) -> Value {
    let mut value = match &entry.kind {
        EntryKind::Message {
            sender,
            device,
            key,
            content,
            id,
            expires_at,
            is_silent,
            group,
            attachments,
        } => {
            let mut value = json!({ "kind": "message", "sender": sender, "device": device, "message_key": key, "message_id": id });
            add_group_field(&mut value, *group);
            add_attribute_fields(&mut value, *expires_at, *is_silent);
            add_attachments_field(&mut value, attachments);
            add_content_field(&mut value, content);
            value
        }
        EntryKind::Expired { recipient, key, reason } => {
            json!({ "kind": "expired", "recipient": recipient, "message_key": key, "reason": reason })
        }
        EntryKind::Unknown { recipient, key } => {
            json!({ "kind": "unknown", "recipient": recipient, "message_key": key })
        }
        EntryKind::Reset => json!({ "kind": "reset" }),
        EntryKind::HomeChanged { home, previous_home } => {
            json!({ "kind": "home_changed", "home": home, "previous_home": previous_home })
        }
        EntryKind::DeviceLinked { device } => json!({ "kind": "device_linked", "device": device }),
        EntryKind::Unreadable { claimed_sender, key, reason } => {
            json!({ "kind": "unreadable", "claimed_sender": claimed_sender, "message_key": key, "reason": reason })
        }
        EntryKind::Dropped { first_position } => {
            json!({ "kind": "dropped", "first_position": first_position })
        }
        EntryKind::SendFailed { recipient, key, outbox_id, reason } => {
            json!({ "kind": "send_failed", "recipient": ConversationId::from(*recipient), "message_key": key, "outbox_id": outbox_id, "reason": reason })
        }
        EntryKind::RepairFailed { sender, recipient, key, reason } => {
            json!({ "kind": "repair_failed", "sender": sender, "recipient": recipient, "message_key": key, "reason": reason })
        }
        EntryKind::DevicesChanged { added, removed } => {
            json!({ "kind": "devices_changed", "added": added, "removed": removed })
        }
        EntryKind::SentMessagesMissing { device, key } => {
            json!({ "kind": "sent_messages_missing", "device": device, "message_key": key })
        }
        EntryKind::Resent { recipient, device, keys } => {
            json!({ "kind": "resent", "recipient": recipient, "device": device, "message_keys": keys })
        }
        EntryKind::Sent { device, messages } => {
            let messages = messages.iter().map(|SentMessage { id, recipient, key, is_edit }| {
                let mut value = json!({ "message_id": id, "recipient": recipient, "message_key": key, "is_edit": is_edit });
                if let Some(message) = sent.get(id) {
                    add_content_field(&mut value, &message.content);
                    add_attachments_field(&mut value, &message.attachments);
                }
                value
            });
            json!({ "kind": "sent", "device": device, "messages": Vec::from_iter(messages) })
        }
        EntryKind::Edited { sender, device, key, content, id, revision, group } => {
            let mut value = json!({ "kind": "edited", "sender": sender, "device": device, "message_key": key, "message_id": id, "revision": revision });
            add_group_field(&mut value, *group);
            add_content_field(&mut value, content);
            value
        }
        EntryKind::Deleted { sender, id, key, is_for_everyone } => {
            let scope = if *is_for_everyone { "everyone" } else { "account" };
            json!({ "kind": "deleted", "sender": sender, "message_key": key, "message_id": id, "scope": scope })
        }
        EntryKind::Erased { sender, key, id } => {
            json!({ "kind": "erased", "sender": sender, "message_key": key, "message_id": id })
        }
        EntryKind::GroupInvitation { group, name, inviter } => {
            json!({ "kind": "group_invitation", "group": group, "name": name, "inviter": inviter })
        }
        EntryKind::GroupChanged { group, changes } => {
            json!({ "kind": "group_changed", "group": group, "changes": changes })
        }
        EntryKind::GroupMessagesMissing { group, sender, key } => {
            json!({ "kind": "group_messages_missing", "group": group, "sender": sender, "message_key": key })
        }
        EntryKind::GroupMessageRefused { group, sender, key } => {
            json!({ "kind": "group_message_refused", "group": group, "sender": sender, "message_key": key })
        }
        EntryKind::AddressConflict { address, pinned, claimant } => {
            json!({ "kind": "address_conflict", "address": address, "pinned": pinned, "claimant": claimant })
        }
        EntryKind::AttachmentUnavailable { recipient, attachment } => {
            json!({ "kind": "attachment_unavailable", "recipient": recipient, "attachment": attachment })
        }
        EntryKind::Control => json!({ "kind": "control" }),
    };
    value["incarnation"] = entry.cursor.incarnation.into();
    value["position"] = entry.cursor.position.into();
    value["appended_at_ms"] = entry.appended_at.0.into();
    value
}

pub(super) fn format_time(time: Timestamp) -> impl fmt::Display {
    let time = UNIX_EPOCH + Duration::from_millis(time.0.min(MAX_RFC3339_TIME_MS));
    humantime::format_rfc3339_seconds(time)
}

pub(super) fn describe_content(content: &[u8]) -> String {
    match str::from_utf8(content) {
        // The prefix keeps a line of the text from imitating another entry.
        Ok(text) => text.replace('\n', "\n    | "),
        Err(_) => format!("({} bytes of binary data; use --json)", content.len()),
    }
}

pub(super) fn add_content_field(value: &mut Value, content: &[u8]) {
    match str::from_utf8(content) {
        Ok(text) => value["text"] = text.into(),
        Err(_) => value["base64"] = BASE64_STANDARD.encode(content).into(),
    }
}

pub(super) fn add_attribute_fields(
    value: &mut Value,
    expires_at: Option<Timestamp>,
    is_silent: bool,
) {
    if let Some(time) = expires_at {
        value["expires_at_ms"] = time.0.into();
    }
    if is_silent {
        value["is_silent"] = true.into();
    }
}

async fn resolve_cursor(client: &Client, arguments: &Arguments) -> Result<Option<Cursor>> {
    let Some((incarnation, position)) = arguments.after else { return Ok(None) };
    let incarnation = match incarnation {
        Some(incarnation) => incarnation,
        None if arguments.follow => client.get_account().await?.route.incarnation,
        None => client.get_history_cursor().await?.incarnation,
    };
    Ok(Some(Cursor { incarnation, position }))
}

fn parse_position(text: &str) -> Result<(Option<u64>, u64), std::num::ParseIntError> {
    Ok(match text.split_once(':') {
        Some((incarnation, position)) => (Some(incarnation.parse()?), position.parse()?),
        None => (None, text.parse()?),
    })
}

/// The last second of the year 9999.
const MAX_RFC3339_TIME_MS: u64 = 253_402_300_799_000;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reset_is_a_recovery_only_at_the_start_of_a_later_incarnation() {
        for (incarnation, position, expected) in
            [(2, 1, "recovered"), (1, 1, "damage"), (2, 2, "damage")]
        {
            let cursor = Cursor { incarnation, position };
            let entry = Entry { cursor, appended_at: Timestamp(0), kind: EntryKind::Reset };
            let text = describe_entry(&Contacts::default(), &SentContents::new(), &entry);
            assert!(text.contains(expected), "{text}");
        }
    }
}
