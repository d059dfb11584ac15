//! Erases one message with its edits, wherever the profile has their plaintext.
//!
//! A deletion reaches other devices as a notice, which needs no working session and is repeated if it
//! may be lost. Each device keeps the id, so the order of a message and its deletion does not matter.

use std::collections::BTreeSet;
use std::time::Duration;

use rusqlite::Connection;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{AccountId, Timestamp, encode};

use super::index::{KnownMessage, find_message, resolve_target};
use crate::message_id::HeaderId;
use crate::payload::attributes::Target;
use crate::payload::notice::Notice;
use crate::peer::{Peer, Recipient};
use crate::profile::attachments::release_attachments;
use crate::profile::attributes::list_edits;
use crate::profile::deliveries::GroupMessage;
use crate::profile::groups::list_audience_since;
use crate::profile::outbox::{Job, RowId, cancel_row, queue_job};
use crate::profile::parent_rows::queue_child_rows;
use crate::profile::sent::{SentRecord, erase_deleted_records};
use crate::profile::sql::{Encoded, Statements};
use crate::profile::stored_entry::Stored;
use crate::{Entry, EntryKind, Error, GroupId, MessageId, Result};

/// The devices from which a message is deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// This device.
    Device,
    /// All devices of this account. The recipient of a sent message still gets it.
    Account,
    /// All devices of both accounts. Only the author's account can do this.
    Everyone,
}

/// Whether the outbox may still send the plaintext of a deleted message.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reach {
    /// It keeps the plaintext until the message and its copies are sent.
    OwnAccount,
    BothAccounts,
}

/// Erases the message `id`, and returns the outbox row of the notices for other devices, if it has any.
pub(crate) fn delete_message(
    database: &Connection,
    own: Recipient,
    id: MessageId,
    scope: Scope,
) -> Result<Option<RowId>> {
    let KnownMessage { author, target, recipient } = find_message(database, own.account, id)?;
    let (reach, mut accounts) = match (scope, recipient) {
        (Scope::Device, _) => (Reach::OwnAccount, Vec::new()),
        (Scope::Account, _) => (Reach::OwnAccount, vec![own.account]),
        (Scope::Everyone, Some(recipient)) => (
            Reach::BothAccounts,
            [list_readers(database, recipient, target)?, vec![own.account]].concat(),
        ),
        (Scope::Everyone, None) => {
            let detail = match author == own.account {
                true => format!("this device has never had {id}, and does not know its recipient"),
                false => format!("only its author {author} can delete {id} for everyone"),
            };
            return Err(Error::InvalidArgument(detail));
        }
    };
    erase_message(database, own, author, target, reach)?;
    accounts.sort();
    accounts.dedup();
    if accounts.is_empty() {
        return Ok(None);
    }
    let is_for_everyone = scope == Scope::Everyone;
    let job = Job::Notice(Notice::Deleted { author, target, is_for_everyone });
    let queue_notices = || {
        accounts
            .into_iter()
            .try_for_each(|account| queue_job(database, account, &job, &[]).map(drop))
    };
    Ok(Some(queue_child_rows(database, queue_notices)?.0))
}

/// Sends the deletion of the own message `target` again if this device has sealed or queued an edit of it.
///
/// That edit can follow the first notice in a timeline, and a device that is imported between the two reads only the edit.
pub(crate) fn repeat_deletion_after_edits(
    database: &Connection,
    own: AccountId,
    target: Target,
    is_for_everyone: bool,
) -> Result<()> {
    let sql = "SELECT recipient FROM sent_attributes CROSS JOIN sent USING (message_id)
               WHERE target_id = ?1 AND device IS NULL
               UNION ALL SELECT recipient FROM sent_attributes CROSS JOIN outbox_queued USING (message_id)
               WHERE target_id = ?1 LIMIT 1";
    let Some(recipient) = database.query_value(sql, [target.id.0])? else { return Ok(()) };
    let job = Job::Notice(Notice::Deleted { author: own, target, is_for_everyone });
    // It is repeated once for each scope. The notices of the deleting device already follow its edits.
    let sql = "SELECT 1 FROM outbox WHERE repeat_for = ? AND job = ?";
    if database.prepare_cached(sql)?.exists((own.0, Encoded(&job)))? {
        return Ok(());
    }
    let mut accounts = BTreeSet::from([own]);
    if is_for_everyone {
        accounts.extend(list_readers(database, recipient, target)?);
    }
    accounts.into_iter().try_for_each(|account| queue_job(database, account, &job, &[]).map(drop))
}

/// Lists the accounts that may have the message `target` to `recipient`.
fn list_readers(
    database: &Connection,
    recipient: AccountId,
    target: Target,
) -> Result<Vec<AccountId>> {
    let Some(group) = GroupId::from_address(recipient) else { return Ok(vec![recipient]) };
    let sent_at =
        target.key.map_or(Timestamp(i64::MAX as u64), |key| key.timestamp() - MAX_CLOCK_SKEW);
    list_audience_since(database, group, sent_at)
}

/// Returns the id under which the profile had the message.
pub(crate) fn erase_message(
    database: &Connection,
    own: Recipient,
    author: AccountId,
    target: Target,
    reach: Reach,
) -> Result<HeaderId> {
    let stored_id = resolve_target(database, author, target)?;
    for id in BTreeSet::from([target.id, stored_id]) {
        database.execute_cached(
            "INSERT OR IGNORE INTO deleted_messages (message_id, author, key, recipient)
             VALUES (?1, ?2, ?3, iif(?2 = ?4, (SELECT recipient FROM sent WHERE message_id = ?1
             UNION ALL SELECT recipient FROM outbox_queued WHERE message_id = ?1), NULL))",
            (id.0, author.0, target.key.map(|key| key.0), own.account.0),
        )?;
        erase_entries(database, author, id)?;
        if author == own.account {
            let edit_ids = list_edits(database, id)?.into_iter().map(|(edit_id, _)| edit_id);
            erase_sent_messages(database, author, &Vec::from_iter(edit_ids.chain([id])), reach)?;
        }
    }
    Ok(stored_id)
}

pub(crate) fn is_deleted(database: &Connection, author: AccountId, id: HeaderId) -> Result<bool> {
    let sql = "SELECT 1 FROM deleted_messages WHERE message_id = ? AND author = ?";
    Ok(database.prepare_cached(sql)?.exists((id.0, author.0))?)
}

/// Records that the history gets an entry for the deletion of `id`. Returns `false` if it has one.
pub(crate) fn mark_deletion_reported(
    database: &Connection,
    author: AccountId,
    id: HeaderId,
) -> Result<bool> {
    let sql = "UPDATE deleted_messages SET is_reported = 1
               WHERE message_id = ? AND author = ? AND NOT is_reported";
    Ok(database.execute_cached(sql, (id.0, author.0))? > 0)
}

/// Lists the newest deletions that this device has read in the timeline, where a device that it links cannot.
pub(crate) fn list_reported_deletions(database: &Connection) -> Result<Vec<(AccountId, HeaderId)>> {
    let sql = "SELECT author, message_id FROM deleted_messages WHERE is_reported
               ORDER BY deleted_at = 0 DESC, deleted_at DESC LIMIT ?";
    let rows = database.query_rows(sql, [MAX_INHERITED_DELETIONS])?.into_iter();
    Ok(rows.map(|(Encoded(author), Encoded(id))| (author, id)).collect())
}

/// Stores a deletion that the approver of this device has listed.
pub(crate) fn inherit_deletion(
    database: &Connection,
    author: AccountId,
    id: HeaderId,
) -> Result<()> {
    let sql = "REPLACE INTO deleted_messages (message_id, author, is_reported) VALUES (?, ?, 1)";
    database.execute_cached(sql, (id.0, author.0)).map(drop)
}

/// `read_through` is the time of the last entry read.
pub(crate) fn delete_obsolete_deletions(
    database: &Connection,
    read_through: Timestamp,
) -> Result<()> {
    let sql = "UPDATE deleted_messages SET deleted_at = ? WHERE deleted_at = 0";
    database.execute_cached(sql, [read_through.0])?;
    let sql = "DELETE FROM deleted_messages WHERE deleted_at < ?";
    database.execute_cached(sql, [(read_through - DELETED_ID_RETENTION).0]).map(drop)
}

/// Replaces the entries of the received message `id` and of its edits.
fn erase_entries(database: &Connection, sender: AccountId, id: HeaderId) -> Result<()> {
    let sql = "DELETE FROM history_senders WHERE message_id = ? AND sender = ?
               RETURNING incarnation, position";
    for cursor in database.query_rows::<(u64, u64)>(sql, (id.0, sender.0))? {
        let sql = "SELECT entry FROM history WHERE incarnation = ? AND position = ?";
        for (Stored::<Entry>(mut entry),) in database.query_rows(sql, cursor)? {
            entry.kind.erase_content();
            let sql = "UPDATE history SET entry = ? WHERE incarnation = ? AND position = ?";
            database.execute_cached(sql, (Encoded(entry), cursor.0, cursor.1))?;
        }
    }
    let id = MessageId::new(sender, id);
    let sql = "SELECT id, kind FROM deferred_entries WHERE instr(kind, ?)";
    for (row_id, Stored(mut kind)) in
        database.query_rows::<(i64, Stored<EntryKind>)>(sql, [sender.0])?
    {
        if kind.get_message_id() == Some(id) {
            kind.erase_content();
            let sql = "UPDATE deferred_entries SET kind = ? WHERE id = ?";
            database.execute_cached(sql, (Encoded(kind), row_id))?;
        }
    }
    Ok(())
}

fn erase_sent_messages(
    database: &Connection,
    own: AccountId,
    ids: &[HeaderId],
    reach: Reach,
) -> Result<()> {
    let mut ids = ids.to_vec();
    for id in ids.clone().into_iter().filter(|_| reach == Reach::BothAccounts) {
        if let Some(message) = GroupMessage::load(database, id)? {
            let outcomes = message.list_outcomes(database)?;
            ids.extend(outcomes.iter().map(|outcome| id.toggle_member(outcome.account)));
        }
    }
    let ids = &ids[..];
    for id in ids {
        database.execute_cached("UPDATE sent SET is_deleted = 1 WHERE message_id = ?", [id.0])?;
        if reach == Reach::BothAccounts {
            release_attachments(database, *id)?;
            let sql = "SELECT requester FROM resends WHERE message_id = ?";
            if let Some(Peer { account, .. }) = database.query_value(sql, [id.0])? {
                erase_queued_jobs(database, account, ids)?;
            }
            // A confirmed message is not offered after a recovery of its recipient.
            for sql in [
                "UPDATE sent SET is_confirmed = 1 WHERE message_id = ?",
                "DELETE FROM sent_contents WHERE id = (SELECT id FROM sent WHERE message_id = ?)",
            ] {
                database.execute_cached(sql, [id.0])?;
            }
            let sql = "SELECT id FROM outbox_queued WHERE message_id = ?";
            for (row_id,) in database.query_rows(sql, [id.0])? {
                cancel_row(database, row_id)?;
            }
        }
    }
    if reach == Reach::BothAccounts {
        erase_queued_jobs(database, own, ids)?;
    }
    erase_deleted_records(database).map(drop)
}

/// Removes the messages `ids` from the queued resends and copies for `account`.
fn erase_queued_jobs(database: &Connection, account: AccountId, ids: &[HeaderId]) -> Result<()> {
    let sql = "SELECT id, job FROM outbox_queued CROSS JOIN outbox USING (id)
               WHERE recipient = ? AND job IS NOT NULL AND length(content) > 0";
    for (row_id, Encoded(job)) in database.query_rows::<(RowId, _)>(sql, [account.0])? {
        match job {
            // A due resend without content is refused. No notice of an expiry would end the requester's repair.
            Job::Resend { original, device } if ids.contains(&original.id) => {
                let sql = "UPDATE resends SET is_due = 1 WHERE message_id = ? AND requester = ?";
                database.execute_cached(sql, (original.id.0, Encoded(Peer { account, device })))?;
                cancel_row(database, row_id)?
            }
            Job::Copies(_) => {
                let sql = "SELECT content FROM outbox_queued WHERE id = ?";
                let mut records: Vec<SentRecord> =
                    database.query_value(sql, [row_id])?.unwrap_or_default();
                if records.extract_if(.., |record| ids.contains(&record.id)).count() > 0 {
                    let sql = "UPDATE outbox_queued SET content = ? WHERE id = ?";
                    database.execute_cached(sql, (encode(&records), row_id))?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// As long as the id of a shown message is kept.
const DELETED_ID_RETENTION: Duration = Duration::from_hours(365 * 24);
/// 1.5 MB of a link.
const MAX_INHERITED_DELETIONS: usize = 32_768;
