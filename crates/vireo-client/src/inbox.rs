//! The task that checks, decrypts and stores the entries that the home pushes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use vireo_protocol::{
    Cursor, Event, FederationId, InvalidSignature, TimelineEntry, Timestamp, verify_batch,
};

use crate::client::Context;
use crate::crypto::opener::{OpenError, Opener, Recipient, create_unreadable_error};
use crate::crypto::ratchets::delete_obsolete_keys;
use crate::entry::START_CURSOR;
use crate::profile::history::{insert_entry, load_cursor, store_cursor};
use crate::profile::properties::Property;
use crate::profile::run_blocking;
use crate::profile::sent::delete_obsolete_records;
use crate::repair::{Repairs, delete_obsolete_rows};
use crate::session::Push;
use crate::{Entry, EntryKind, Error, Result, SentStatus};

pub(crate) struct Inbox {
    /// The last stored entry, or why the task is not storing entries; `None` at the start.
    pub progress: watch::Receiver<Option<Result<Cursor>>>,
    _tasks: [AbortOnDropHandle<()>; 3],
}

impl Inbox {
    pub fn start(context: Arc<Context>) -> Self {
        let (sender, progress) = watch::channel(None);
        let reviews = tokio::spawn(context.clone().run_repair_reviews());
        context.review.is_inbox_started.store(true, Ordering::Relaxed);
        let (stored_sender, stored) = watch::channel(START_CURSOR);
        let acknowledgements = tokio::spawn(context.clone().run_acknowledgements(stored));
        let task = tokio::spawn(async move {
            while let Err(error) = receive_entries(&context, &sender, &stored_sender).await {
                sender.send_replace(Some(Err(error)));
                tokio::time::sleep(RESTART_DELAY).await;
            }
        });
        Self { progress, _tasks: [task, reviews, acknowledgements].map(AbortOnDropHandle::new) }
    }
}

async fn receive_entries(
    context: &Context,
    progress: &watch::Sender<Option<Result<Cursor>>>,
    stored_sender: &watch::Sender<Cursor>,
) -> Result<()> {
    let recipient = context.to_recipient();
    let mut cursor = context.profile.read(load_cursor).await?;
    progress.send_replace(Some(Ok(cursor)));
    let mut pushes = context.session.subscribe(cursor, MAX_BATCH_ENTRIES * MAX_VERIFYING_BATCHES);
    let mut batches = stream::poll_fn(move |context| pushes.poll_recv(context))
        .ready_chunks(MAX_BATCH_ENTRIES)
        .map(move |pushes| {
            let items = check_positions(&mut cursor, pushes);
            run_blocking(move || Ok(verify_signatures(recipient.federation, items?)))
        })
        .buffered(MAX_VERIFYING_BATCHES)
        .ready_chunks(MAX_VERIFYING_BATCHES);
    let mut collect_at = Instant::now();
    loop {
        let verified = tokio::select! {
            verified = batches.next() => verified.ok_or(Error::Closed)?,
            error = context.session.wait_for_login_refusal() => return Err(error),
        };
        let is_collecting = collect_at <= Instant::now();
        let items: Vec<_> =
            verified.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect();
        if is_collecting && !items.is_empty() {
            collect_at = Instant::now() + COLLECTION_INTERVAL;
        }
        let now = context.session.wait_for_relay_time().await?;
        let store = move |database: &Connection| {
            store_items(database, recipient, items, now, is_collecting)
        };
        let (stored, has_only_messages) = context.profile.write(store).await?;
        if !has_only_messages {
            context.outbox_wakeup.notify_one();
            context.review.wakeup.notify_one();
        }
        stored_sender.send_replace(stored);
        progress.send_replace(Some(Ok(stored)));
    }
}

#[derive(Debug)]
pub(crate) enum Item {
    /// An entry, and the result of verifying its signature.
    Entry(TimelineEntry, Result<(), InvalidSignature>),
    /// A range of positions that the home no longer has.
    Dropped { first_position: u64, last: Cursor },
}

/// Checks that `pushes` continue the timeline from `cursor`, and advances it.
pub(crate) fn check_positions(cursor: &mut Cursor, pushes: Vec<Push>) -> Result<Vec<Item>> {
    let mut items = Vec::new();
    for push in pushes {
        match push {
            Push::Started { incarnation, first_retained_position, last_position } => {
                let end = Cursor { incarnation, position: last_position };
                if end < *cursor || first_retained_position.saturating_sub(1) > last_position {
                    return Err(Error::RelayMisbehaved(format!(
                        "the timeline has positions {first_retained_position} to {last_position} of incarnation {incarnation}, and this device has read position {} of incarnation {}",
                        cursor.position, cursor.incarnation
                    )));
                }
                *cursor = Cursor { incarnation, position: 0 }.max(*cursor);
                let first_position = cursor.position.saturating_add(1);
                if first_retained_position > first_position {
                    cursor.position = first_retained_position - 1;
                    items.push(Item::Dropped { first_position, last: *cursor });
                }
            }
            Push::Entry(entry) => {
                cursor.position = cursor.position.saturating_add(1);
                if (entry.incarnation, entry.position) != (cursor.incarnation, cursor.position) {
                    return Err(Error::RelayMisbehaved(format!(
                        "got position {} of incarnation {}, expected position {} of incarnation {}",
                        entry.position, entry.incarnation, cursor.position, cursor.incarnation
                    )));
                }
                items.push(Item::Entry(entry, Ok(())));
            }
        }
    }
    Ok(items)
}

pub(crate) fn verify_signatures(federation: FederationId, mut items: Vec<Item>) -> Vec<Item> {
    let mut envelopes = Vec::new();
    let mut signature_results = Vec::new();
    for item in &mut items {
        if let Item::Entry(TimelineEntry { event: Event::Message(envelope), .. }, result) = item {
            envelopes.push(&*envelope);
            signature_results.push(result);
        }
    }
    let verified = verify_batch(federation, envelopes, &|_| false);
    for (result, verified) in signature_results.into_iter().zip(verified) {
        *result = verified.map(drop).map_err(|(_, error)| error);
    }
    items
}

/// Stores the items that no other process has stored. Returns the history's cursor, and whether
/// every new entry is a message, which leaves no work for other tasks.
fn store_items(
    database: &Connection,
    recipient: Recipient,
    items: Vec<Item>,
    now: Timestamp,
    is_collecting: bool,
) -> Result<(Cursor, bool)> {
    let mut stored = load_cursor(database)?;
    let mut opener = Opener::new(database, recipient)?;
    let mut read_through = None;
    let (mut has_only_messages, mut has_gap) = (true, false);
    for item in items {
        let entry = match item {
            Item::Entry(TimelineEntry { incarnation, position, appended_at, event }, signature) => {
                let cursor = Cursor { incarnation, position };
                if cursor <= stored {
                    continue;
                }
                read_through = Some(appended_at.min(now));
                opener.advance_to(cursor, now);
                Entry { cursor, appended_at, kind: open_event(&mut opener, event, signature)? }
            }
            Item::Dropped { last, .. } if last <= stored => continue,
            Item::Dropped { first_position, last } => Entry {
                cursor: last,
                appended_at: now,
                kind: EntryKind::Dropped { first_position },
            },
        };
        has_only_messages &= matches!(entry.kind, EntryKind::Message { .. });
        has_gap |= matches!(entry.kind, EntryKind::Reset | EntryKind::Dropped { .. });
        insert_entry(database, &entry)?;
        stored = entry.cursor;
    }
    opener.store_changes()?;
    if has_gap {
        Repairs { database, own: recipient, now }.handle_timeline_gap()?;
    }
    if stored != load_cursor(database)? {
        store_cursor(database, stored)?;
    }
    if let (true, Some(read_through)) = (is_collecting, read_through) {
        collect_garbage(database, read_through)?;
    }
    Ok((stored, has_only_messages))
}

/// The time of the last entry that was read before a garbage collection.
#[derive(Serialize, Deserialize)]
struct CollectedThrough(Timestamp);

impl Property for CollectedThrough {
    const NAME: &'static str = "collected_through";
}

/// Scans whole tables, so short-lived processes share one interval.
fn collect_garbage(database: &Connection, read_through: Timestamp) -> Result<()> {
    if CollectedThrough::load(database)?
        .is_none_or(|last| last.0 + COLLECTION_INTERVAL <= read_through)
    {
        delete_obsolete_keys(database, read_through)?;
        delete_obsolete_rows(database, read_through)?;
        delete_obsolete_records(database, read_through)?;
        CollectedThrough(read_through).store(database)?;
    }
    Ok(())
}

pub(crate) fn open_event(
    opener: &mut Opener<'_>,
    event: Event,
    signature: Result<(), InvalidSignature>,
) -> Result<EntryKind> {
    let message = match event {
        Event::Message(envelope) => envelope.message,
        Event::Expired { flow, key, reason } => {
            return opener.to_repairs().handle_undelivered(flow, key, SentStatus::Expired(reason));
        }
        Event::Unknown { flow, key } => {
            return opener.to_repairs().handle_undelivered(flow, key, SentStatus::Unknown);
        }
        Event::Reset => return Ok(EntryKind::Reset),
    };
    match signature.map_err(create_unreadable_error).and_then(|()| opener.open_message(&message)) {
        Ok(kind) => Ok(kind),
        Err(OpenError::Unreadable(reason)) => Ok(EntryKind::Unreadable {
            claimed_sender: message.flow.sender,
            key: message.key,
            reason,
        }),
        Err(OpenError::Profile(error)) => Err(error),
    }
}

const MAX_BATCH_ENTRIES: usize = 256;
/// Batches whose signatures are verified in parallel and that share a transaction.
const MAX_VERIFYING_BATCHES: usize = 4;
const RESTART_DELAY: Duration = Duration::from_secs(2);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(24 * 3600);

#[cfg(test)]
mod tests {
    use super::*;

    const CURSOR: Cursor = Cursor { incarnation: 1, position: 4 };

    fn create_entry(incarnation: u64, position: u64) -> Push {
        let appended_at = Timestamp(0);
        Push::Entry(TimelineEntry { incarnation, position, appended_at, event: Event::Reset })
    }

    fn create_start(incarnation: u64, first_retained_position: u64, last_position: u64) -> Push {
        Push::Started { incarnation, first_retained_position, last_position }
    }

    #[test]
    fn detects_repeated_reordered_skipped_and_truncated_positions() {
        for pushes in [
            vec![create_entry(1, 5), create_entry(1, 5)],
            vec![create_entry(1, 6), create_entry(1, 5)],
            vec![create_entry(1, 5), create_entry(1, 7)],
            vec![create_entry(2, 5)],
            vec![create_start(1, 1, 3)],
            vec![create_start(1, 9, 7)],
        ] {
            let result = check_positions(&mut { CURSOR }, pushes.clone());
            assert!(matches!(result, Err(Error::RelayMisbehaved(_))), "{pushes:?}");
        }
    }

    #[test]
    fn reports_dropped_positions_and_restarts_at_a_new_incarnation() {
        let mut cursor = CURSOR;
        let pushes = vec![
            create_start(1, 8, 8),
            create_entry(1, 8),
            create_start(2, 1, 1),
            create_entry(2, 1),
        ];
        let items = check_positions(&mut cursor, pushes).unwrap();
        assert!(matches!(
            items[..],
            [Item::Dropped { first_position: 5, last: Cursor { position: 7, .. } }, _, _]
        ));
        assert_eq!(cursor, Cursor { incarnation: 2, position: 1 });
    }
}
