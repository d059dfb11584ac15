//! The durable outbox. A row is queued (plaintext), then sealed (an envelope), then finished.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{
    AccountId, ApiError, DeviceId, Digest, Envelope, ErrorCode, MessageKey, Timestamp,
};

use super::deliveries::store_current_audience;

use super::attachments::store_sent_attachments;
use super::attributes::store_attributes;
use super::properties::{Identity, Property};
use super::sql::{Encoded, Statements};
use crate::draft::Saved;
use crate::message_id::HeaderId;
use crate::payload::Original;
use crate::payload::attributes::{Attributes, Expiry};
use crate::payload::group::{RecordId, RecordSummary};
use crate::payload::notice::Notice;
use crate::{Draft, Error, GroupId, Result};

pub(crate) type RowId = i64;

/// The home's final answer to a submit.
pub(crate) type SubmitResult = Result<Saved, ApiError>;

/// What a row sends that the application has not queued.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Job {
    Notice(Notice),
    /// The content of a message that `device` could not read.
    Resend {
        original: Original,
        device: DeviceId,
    },
    Copies(Copies),
    Group(GroupId, GroupJob),
}

/// A notice about the members of a group. Its content is that of the time at which it is sealed.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum GroupJob {
    Records { ids: Vec<RecordId>, summary: Option<RecordSummary>, is_invitation: bool },
    Request,
    Dispute,
    Omission(MessageKey),
}

/// Sent messages for other devices of this account.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Copies {
    /// Each message, and whether its content is included.
    pub keys: Vec<(MessageKey, bool)>,
    pub devices: Vec<DeviceId>,
    pub attempt_count: u32,
}

pub(crate) struct QueuedRow {
    pub id: RowId,
    pub message_id: HeaderId,
    pub job: Option<Job>,
    /// Whether the row is the delivery of a message to a group.
    pub is_delivery: bool,
    /// Set if the message may have been sent before. It is then only for the addressees of this key.
    pub addressee_key: Option<MessageKey>,
    /// Whether the message may have been sent before although it has no `addressee_key`.
    pub is_restored: bool,
    pub content: Vec<u8>,
}

/// The stored `addressee_key` of a queued row for which [`QueuedRow::is_restored`] holds.
pub(crate) const ALL_ADDRESSEES: MessageKey = MessageKey::MAX;

/// Queues `draft`, or finds the row that has its idempotency key.
pub(crate) fn insert_draft(
    database: &Connection,
    draft: &Draft,
) -> Result<Result<RowId, ApiError>> {
    Ok(insert_draft_with_id(database, draft, HeaderId::generate())?.map(|(id, _)| id))
}

/// Like [`insert_draft`], and also returns the id. A draft with an idempotency key gets an id that is derived from that key,
/// so that the recipient also recognizes a repetition by a restored profile.
pub(crate) fn insert_draft_with_id(
    database: &Connection,
    draft: &Draft,
    mut message_id: HeaderId,
) -> Result<Result<(RowId, HeaderId), ApiError>> {
    let mut digest = None;
    if let Some(key) = &draft.idempotency_key {
        let expected = *digest.insert(draft.compute_digest().0);
        // An alias that was used for another recipient names another message.
        let sql = "SELECT id, digest, idempotency_key FROM outbox WHERE idempotency_key = ?1
                   AND (?1 = ?2 OR digest = ?3 OR keyed_recipient = ?4)";
        let mut rows = Vec::new();
        let mut aliases = list_key_aliases(key, draft.recipient);
        let [.., base] = &aliases;
        let shared_key = SharedAliasIds::load(database)?.map(|_| base.clone());
        // Format 5 may have a message for each alias.
        aliases.sort_by_key(|alias| alias != key);
        for alias in aliases {
            rows.extend(database.query_rows::<(RowId, [u8; 32], String)>(
                sql,
                (alias, key, expected, draft.recipient.0),
            )?);
        }
        if let Some((id, _, alias)) = rows.iter().find(|(_, stored, _)| *stored == expected) {
            return Ok(Ok((
                *id,
                derive_keyed_id(database, &expected, shared_key.as_ref().unwrap_or(alias))?,
            )));
        } else if !rows.is_empty() {
            let detail = format!("key {key:?} was used with another recipient or content");
            return Ok(Err(ApiError::new(ErrorCode::KeyConflict, detail)));
        }
        message_id = derive_keyed_id(database, &expected, shared_key.as_ref().unwrap_or(key))?;
        // A restored profile may have this message's id, without its content.
        let sql = "DELETE FROM sent WHERE message_id = ? AND is_orphaned AND device IS NULL";
        database.execute_cached(sql, [message_id.0])?;
    }
    let sql = "INSERT INTO outbox (idempotency_key, digest, keyed_recipient) VALUES (?, ?, ?)";
    let recipient = digest.map(|_| draft.recipient.0);
    database.execute_cached(sql, (&draft.idempotency_key, digest, recipient))?;
    let id = database.last_insert_rowid();
    insert_queued_row(database, id, draft.recipient, message_id, &draft.to_plaintext())?;
    let attributes = Attributes {
        is_silent: draft.is_silent,
        expiry: draft.lifetime.map(Expiry::After),
        edit: None,
        has_attachments: !draft.attachments.is_empty(),
    };
    if attributes.has_attachments {
        let account = Identity::load(database)?.map(|identity| identity.account);
        store_sent_attachments(database, message_id, &draft.attachments, account)?;
    }
    store_attributes(database, message_id, attributes)?;
    if let Some(group) = GroupId::from_address(draft.recipient) {
        store_current_audience(database, group, message_id)?;
    }
    Ok(Ok((id, message_id)))
}

/// Marks a device that derives one message id for all aliases of an idempotency key. A device of an
/// earlier release keeps an id for each, because its recipients may have stored those.
#[derive(Serialize, Deserialize)]
pub(crate) struct SharedAliasIds;

impl Property for SharedAliasIds {
    const NAME: &'static str = "shared_alias_ids";
}

/// Returns the ids under which a device without [`SharedAliasIds`] may have sent row `id` before a restore.
pub(crate) fn derive_alias_ids(
    database: &Connection,
    id: RowId,
    recipient: AccountId,
) -> Result<Option<[HeaderId; 2]>> {
    let sql =
        "SELECT idempotency_key, digest FROM outbox WHERE id = ? AND idempotency_key IS NOT NULL";
    let Some((key, digest)) = database.query_rows::<(String, [u8; 32])>(sql, [id])?.pop() else {
        return Ok(None);
    };
    let mut ids = Vec::new();
    for alias in list_key_aliases(&key, recipient).iter().filter(|alias| **alias != key) {
        // Format 5 has accepted such a row as another message.
        let sql = "SELECT 1 FROM outbox WHERE idempotency_key = ? AND digest = ?";
        if !database.prepare_cached(sql)?.exists((alias, digest))? {
            ids.push(derive_keyed_id(database, &digest, alias)?);
        }
    }
    Ok(ids.try_into().ok())
}

fn derive_keyed_id(database: &Connection, digest: &[u8; 32], key: &str) -> Result<HeaderId> {
    derive_message_id(database, &[digest, key.as_bytes()].concat())
}

/// Lists the forms in which one idempotency key is stored: by `vireo send --also-to`, by
/// `send_to_many`, and by a call for `recipient` alone.
fn list_key_aliases(key: &str, recipient: AccountId) -> [String; 3] {
    let suffixes = [format!("/{recipient}/0"), format!("/{recipient}"), String::new()];
    let base = suffixes.iter().find_map(|suffix| key.strip_suffix(suffix)).unwrap_or(key);
    suffixes.map(|suffix| format!("{base}{suffix}"))
}

pub(crate) fn queue_notice(
    database: &Connection,
    recipient: AccountId,
    notice: Notice,
) -> Result<()> {
    queue_job(database, recipient, &Job::Notice(notice), &[]).map(drop)
}

pub(crate) fn queue_job(
    database: &Connection,
    recipient: AccountId,
    job: &Job,
    content: &[u8],
) -> Result<RowId> {
    // No answer would reveal the loss of these notices.
    let repeat_for = matches!(
        job,
        Job::Notice(Notice::RepairAbandoned { .. } | Notice::Deleted { .. })
            | Job::Group(_, GroupJob::Records { .. } | GroupJob::Omission(_))
    )
    .then_some(recipient.0);
    let sql = "INSERT INTO outbox (job, repeat_for) VALUES (?, ?)";
    database.execute_cached(sql, (Encoded(job), repeat_for))?;
    let id = database.last_insert_rowid();
    if matches!(job, Job::Notice(notice) if notice.is_reply()) {
        database.execute_cached("INSERT INTO outbox_replies VALUES (?)", [id])?;
    }
    insert_queued_row(database, id, recipient, HeaderId::generate(), content).map(|()| id)
}

/// Queues again the notices that a recovery may have lost: those to `recipient`, or all. Returns their number.
pub(crate) fn repeat_notices(database: &Connection, recipient: Option<AccountId>) -> Result<usize> {
    let rows = database.query_rows::<(RowId, _, Encoded<Job>)>(
        "SELECT id, repeat_for, job FROM outbox
         WHERE repeat_for IS NOT NULL AND repeat_for = coalesce(?, repeat_for)",
        [recipient.map(|account| account.0)],
    )?;
    for (id, Encoded(recipient), Encoded(job)) in &rows {
        database.execute_cached("UPDATE outbox SET repeat_for = NULL WHERE id = ?", [id])?;
        queue_job(database, *recipient, job, &[])?;
    }
    Ok(rows.len())
}

/// Returns whether the home has not answered a notice for which [`Notice::is_reply`] holds.
pub(crate) fn has_unsaved_replies(database: &Connection) -> Result<bool> {
    let sql = "SELECT 1 FROM outbox_replies CROSS JOIN outbox USING (id)
               WHERE finished_at IS NULL ORDER BY outbox_replies.id DESC";
    Ok(database.prepare_cached(sql)?.exists([])?)
}

pub(crate) fn insert_queued_row(
    database: &Connection,
    id: RowId,
    recipient: AccountId,
    message_id: HeaderId,
    content: &[u8],
) -> Result<()> {
    #[expect(clippy::disallowed_methods, reason = "it is only displayed, and must work offline")]
    let queued_at = Timestamp::now();
    let sql = "INSERT INTO outbox_queued (id, recipient, content, message_id, queued_at)
               VALUES (?, ?, ?, ?, ?)";
    database.execute_cached(sql, (id, recipient.0, content, message_id.0, queued_at.0))?;
    Ok(())
}

pub(crate) fn list_queued_recipients(database: &Connection) -> Result<Vec<AccountId>> {
    // One index seek for each recipient, however many rows it has.
    let sql = "SELECT recipient FROM outbox_queued WHERE recipient > ? ORDER BY recipient LIMIT 1";
    let mut recipients: Vec<AccountId> = Vec::new();
    while let Some(next) =
        database.query_value(sql, [recipients.last().map_or(&[][..], |last| &last.0)])?
    {
        recipients.push(next);
    }
    Ok(recipients)
}

/// Returns the newest queued row for `recipient`, or 0.
pub(crate) fn find_last_queued_row(database: &Connection, recipient: AccountId) -> Result<RowId> {
    let sql = "SELECT id FROM outbox_queued WHERE recipient = ? ORDER BY id DESC LIMIT 1";
    Ok(database.query_rows(sql, [recipient.0])?.pop().map_or(0, |(id,)| id))
}

/// Returns since when the first queued row for `recipient` has waited for its keys, by default `now`.
pub(crate) fn record_key_wait(
    database: &Connection,
    recipient: AccountId,
    now: Timestamp,
) -> Result<Option<Timestamp>> {
    let sql = "UPDATE outbox SET keys_awaited_since = coalesce(keys_awaited_since, ?)
               WHERE id = (SELECT min(id) FROM outbox_queued WHERE recipient = ?)
               RETURNING keys_awaited_since";
    Ok(database.query_rows(sql, (now.0, recipient.0))?.pop().map(|(time,)| Timestamp(time)))
}

/// Loads the first queued row for `recipient` above `after`.
pub(crate) fn load_queued_row(
    database: &Connection,
    recipient: AccountId,
    after: RowId,
) -> Result<Option<QueuedRow>> {
    let sql =
        "SELECT id, message_id, job, addressee_key, content, job IS NULL AND parent_id IS NOT NULL
               FROM outbox_queued CROSS JOIN outbox USING (id)
               WHERE recipient = ? AND id > ? ORDER BY id LIMIT 1";
    let mut rows = database
        .query_rows::<(RowId, Option<_>, Option<Encoded<Job>>, Option<_>, _, _)>(
            sql,
            (recipient.0, after),
        )?;
    let Some((id, message_id, job, addressee_key, content, is_delivery)) = rows.pop() else {
        return Ok(None);
    };
    let message_id = match message_id {
        Some(bytes) => HeaderId(bytes),
        None => derive_format_3_id(database, id)?,
    };
    Ok(Some(QueuedRow {
        id,
        message_id,
        job: job.map(|job| job.0),
        is_delivery,
        addressee_key: addressee_key.map(MessageKey).filter(|key| *key != ALL_ADDRESSEES),
        is_restored: addressee_key == Some(ALL_ADDRESSEES.0),
        content,
    }))
}

/// Returns the id of a row that format 3 has queued. Every restored copy of the profile derives the same.
pub(crate) fn derive_format_3_id(database: &Connection, id: RowId) -> Result<HeaderId> {
    derive_message_id(database, &id.to_be_bytes())
}

pub(crate) fn store_envelope(
    database: &Connection,
    id: RowId,
    envelope: &Envelope,
    incarnation: u64,
) -> Result<()> {
    database.execute_cached("DELETE FROM outbox_queued WHERE id = ?", [id])?;
    let sql = "INSERT INTO outbox_sealed VALUES (?, ?, ?, ?)";
    database.execute_cached(sql, (id, envelope.message.key.0, incarnation, Encoded(envelope)))?;
    Ok(())
}

/// Finishes the queued row `id` without a result. It keeps its idempotency key, so that a repeated call does not
/// send the message after all.
pub(crate) fn cancel_row(database: &Connection, id: RowId) -> Result<()> {
    database.execute_cached("DELETE FROM outbox_queued WHERE id = ?", [id])?;
    database.execute_cached("UPDATE outbox SET finished_at = 0 WHERE id = ?", [id]).map(drop)
}

/// Returns whether the outbox answers the refusal of a job by sending it again under another key.
pub(crate) fn is_repeated_after(code: ErrorCode) -> bool {
    use ErrorCode::{KeyInFuture, KeyOutOfOrder, KeyTooOld, StaleIncarnation};
    matches!(code, StaleIncarnation | KeyInFuture | KeyOutOfOrder | KeyTooOld)
}

/// Lets [`find_job`] find row `id` by `key`.
pub(crate) fn store_job_key(database: &Connection, id: RowId, key: MessageKey) -> Result<()> {
    database.execute_cached("UPDATE outbox SET key = ? WHERE id = ?", (key.0, id))?;
    Ok(())
}

pub(crate) fn find_job(database: &Connection, key: MessageKey) -> Result<Option<Job>> {
    database.query_value("SELECT job FROM outbox WHERE key = ?", [key.0])
}

/// Loads the sealed row with the lowest key above `after`, and its incarnation.
pub(crate) fn load_sealed_row(
    database: &Connection,
    after: MessageKey,
) -> Result<Option<(RowId, Encoded<Envelope>, u64)>> {
    let sql =
        "SELECT id, envelope, incarnation FROM outbox_sealed WHERE key > ? ORDER BY key LIMIT 1";
    Ok(database.query_rows(sql, [after.0])?.pop())
}

pub(crate) fn load_envelope(database: &Connection, key: MessageKey) -> Result<Option<Envelope>> {
    database.query_value("SELECT envelope FROM outbox_sealed WHERE key = ?", [key.0])
}

/// Returns `false` if another process has already deleted the envelope.
pub(crate) fn delete_envelope(database: &Connection, key: MessageKey) -> Result<bool> {
    Ok(database.execute_cached("DELETE FROM outbox_sealed WHERE key = ?", [key.0])? > 0)
}

pub(crate) fn store_result(
    database: &Connection,
    id: RowId,
    result: &SubmitResult,
    now: Timestamp,
) -> Result<()> {
    let sql = "UPDATE outbox SET result = ?, finished_at = ? WHERE id = ?";
    database.execute_cached(sql, (Encoded(result), now.0, id))?;
    Ok(())
}

/// Returns `None` until the row is finished. A finished row without a result was cancelled.
pub(crate) fn load_result(database: &Connection, id: RowId) -> Result<Option<Result<Saved>>> {
    let sql = "SELECT result FROM outbox WHERE id = ? AND finished_at IS NOT NULL";
    let row = database.query_rows::<(Option<Encoded<SubmitResult>>,)>(sql, [id])?.pop();
    Ok(row.map(|(result,)| Ok(result.ok_or(Error::Cancelled)?.0?)))
}

/// Rows with an idempotency key stay, so that a late retry is never sent again.
pub(crate) fn delete_finished_rows(database: &Connection, now: Timestamp) -> Result<()> {
    // This scans the whole table, so short-lived processes share one interval.
    let recent_times = now - MIN_COLLECTION_INTERVAL..now + MIN_COLLECTION_INTERVAL;
    if CollectedAt::load(database)?.is_some_and(|last| recent_times.contains(&last.0)) {
        return Ok(());
    }
    CollectedAt(now).store(database)?;
    database.execute_cached(
        "DELETE FROM outbox_replies WHERE NOT EXISTS
         (SELECT 1 FROM outbox WHERE id = outbox_replies.id AND finished_at IS NULL)",
        [],
    )?;
    // A cancellation works offline, where the time is not known.
    database.execute_cached("UPDATE outbox SET finished_at = ? WHERE finished_at = 0", [now.0])?;
    database.execute_cached(
        "DELETE FROM outbox WHERE finished_at < iif(job IS NULL, ?, ?) AND idempotency_key IS NULL",
        [(now - RESULT_RETENTION).0, (now - JOB_RETENTION).0],
    )?;
    Ok(())
}

#[derive(Serialize, Deserialize)]
struct CollectedAt(Timestamp);

impl Property for CollectedAt {
    const NAME: &'static str = "outbox_collected_at";
}

/// The device's secret keeps a relay from testing guesses of `input` against the id.
fn derive_message_id(database: &Connection, input: &[u8]) -> Result<HeaderId> {
    let identity = Identity::load(database)?
        .ok_or_else(|| Error::Profile("the profile has no device key".to_owned()))?;
    let digest = Digest::compute(&[b"vireo/message-id/1", &identity.device_seed, input]);
    Ok(HeaderId(std::array::from_fn(|index| digest.0[index])))
}

/// How long a result stays for another process that waits for it.
const RESULT_RETENTION: Duration = Duration::from_hours(24);
/// How long the expiry of a job, or a request to repeat it, is recognized.
pub(crate) const JOB_RETENTION: Duration = Duration::from_hours(30 * 24);
const MIN_COLLECTION_INTERVAL: Duration = Duration::from_mins(30);
