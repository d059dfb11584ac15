//! The task that checks, decrypts and stores the entries that the home pushes.

mod acknowledgement;
mod replay;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::{StreamExt, TryFutureExt, stream};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use vireo_protocol::{Cursor, TimelineEntry, Timestamp};

use crate::context::Context;
use crate::conversations::deletion::delete_obsolete_deletions;
use crate::crypto::ratchets::delete_obsolete_keys;
use crate::entry::START_CURSOR;
use crate::former_homes::Trigger;
use crate::groups::confirmation::require_confirmations;
use crate::pages::capacity::take_storable_items;
use crate::pages::positions::{Item, check_positions, verify_signatures};
use crate::peer::Recipient;
use crate::platform::task::{AbortOnDropHandle, spawn};
use crate::platform::time::{Instant, sleep};
use crate::profile::attachments::delete_obsolete_attachment_rows;
use crate::profile::attributes::delete_obsolete_attributes;
use crate::profile::former_homes::report_unread_archives;
use crate::profile::groups::delete_obsolete_group_rows;
use crate::profile::history::{insert_entry, load_cursor, store_cursor};
use crate::profile::properties::Property;
use crate::profile::run_blocking;
use crate::profile::sent::delete_obsolete_records;
use crate::reader::EntryReader;
use crate::reader::deferred::repeat_placeholders;
use crate::reader::replay::Replay;
use crate::repair::{Repairs, delete_obsolete_rows};
use crate::{Entry, EntryKind, Error, Result};

pub(crate) struct Inbox {
    /// The last stored entry, or why the task is not storing entries; `None` at the start.
    pub progress: watch::Receiver<Option<Result<Cursor>>>,
    _tasks: [AbortOnDropHandle<()>; 5],
}

impl Inbox {
    pub fn start(context: Arc<Context>) -> Self {
        let (sender, progress) = watch::channel(None);
        let reviews = spawn(context.clone().run_repair_reviews());
        let resends = spawn(context.clone().run_resends());
        let archives = spawn(context.clone().run_former_home_reads());
        context.review.is_inbox_started.store(true, Ordering::Relaxed);
        let (stored_sender, stored) = watch::channel(START_CURSOR);
        let acknowledgements = spawn(context.clone().run_acknowledgements(stored));
        let task = spawn(async move {
            while let Err(error) = receive_entries(&context, &sender, &stored_sender).await {
                sender.send_replace(Some(Err(error)));
                sleep(RESTART_DELAY).await;
            }
        });
        Self {
            progress,
            _tasks: [task, reviews, resends, archives, acknowledgements]
                .map(AbortOnDropHandle::new),
        }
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
    let replay = tokio::select! {
        replay = context.store_login_devices().and_then(|()| Replay::fetch(context)) => replay?.map(Arc::new),
        error = context.session.wait_for_login_refusal() => return Err(error),
    };
    let mut batches = stream::poll_fn(move |context| pushes.poll_recv(context))
        .ready_chunks(MAX_BATCH_ENTRIES)
        .map(move |pushes| {
            let items = check_positions(&mut cursor, pushes);
            run_blocking(move || Ok(verify_signatures(recipient.federation, items?)))
        })
        .buffered(MAX_VERIFYING_BATCHES)
        .ready_chunks(MAX_VERIFYING_BATCHES);
    let mut collect_at = Instant::now();
    let mut incarnation = cursor.incarnation;
    let mut unstored = Vec::new();
    loop {
        if unstored.is_empty() {
            let verified = tokio::select! {
                verified = batches.next() => verified.ok_or(Error::Closed)?,
                error = context.session.wait_for_login_refusal() => return Err(error),
            };
            unstored
                .extend(verified.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten());
        }
        let is_collecting = collect_at <= Instant::now();
        let items = take_storable_items(&context.profile, &mut unstored).await?;
        if is_collecting && !items.is_empty() {
            collect_at = Instant::now() + COLLECTION_INTERVAL;
        }
        if let Some(last) = items.last().filter(|last| last.get_cursor().incarnation > incarnation)
        {
            incarnation = last.get_cursor().incarnation;
            // Storing the new route records the former home.
            if context.fetch_account().await?.devices.devices.len() > 1 {
                context.find_announced_homes(incarnation).await?;
            }
            context.read_former_homes(Trigger::Recovery).await?;
        }
        context.find_replayed_requests(&items).await?;
        let now = context.session.wait_for_relay_time().await?;
        let (replay, location) = (replay.clone(), context.get_location());
        let store = move |database: &Connection| {
            // Its receipt exposes a rollback of the home to before these entries.
            location.store_unless_outdated(database)?;
            store_items(database, recipient, items, now, replay.as_deref(), is_collecting)
        };
        let StoredBatch { cursor: stored, has_only_messages, has_erased } =
            context.profile.write_with_deferred_erasure(store, |batch| batch.has_erased).await?;
        if !has_only_messages || has_erased {
            context.outbox_wakeup.notify_one();
            context.review.wakeup.notify_one();
            context.review.resend_wakeup.notify_one();
        }
        if context.review.is_outbox_waiting.load(Ordering::Relaxed) {
            context.outbox_wakeup.notify_one();
        }
        stored_sender.send_replace(stored);
        progress.send_replace(Some(Ok(stored)));
    }
}

struct StoredBatch {
    /// The history's cursor.
    cursor: Cursor,
    /// Whether every new entry is a message, which leaves no work for other tasks.
    has_only_messages: bool,
    has_erased: bool,
}

/// Stores the items that no other process has stored.
fn store_items(
    database: &Connection,
    recipient: Recipient,
    items: Vec<Item>,
    now: Timestamp,
    replay: Option<&Replay>,
    is_collecting: bool,
) -> Result<StoredBatch> {
    let previous = load_cursor(database)?;
    let mut stored = previous;
    let mut reader = EntryReader::new(database, recipient)?;
    reader.set_replay(replay);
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
                reader.advance_to(cursor, now);
                Entry { cursor, appended_at, kind: reader.open_event(event, signature)? }
            }
            Item::Dropped { last, .. } if last <= stored => continue,
            Item::Dropped { first_position, last } => {
                require_confirmations(database)?;
                Entry {
                    cursor: last,
                    appended_at: now,
                    kind: EntryKind::Dropped { first_position },
                }
            }
        };
        has_only_messages &= matches!(entry.kind, EntryKind::Message { .. });
        has_gap |= matches!(entry.kind, EntryKind::Reset | EntryKind::Dropped { .. });
        insert_entry(database, &entry)?;
        if entry.cursor.incarnation > stored.incarnation && stored != previous {
            store_cursor(database, stored)?;
        }
        stored = entry.cursor;
    }
    has_only_messages &= !reader.has_queued_rows;
    let has_erased = reader.store_changes()?;
    if has_gap {
        Repairs { database, own: recipient, now }.handle_timeline_gap()?;
        repeat_placeholders(database, recipient.account)?;
    }
    if stored.incarnation > previous.incarnation
        && replay.is_none_or(|replay| replay.acknowledged.incarnation < stored.incarnation)
    {
        report_unread_archives(database, recipient)?;
    }
    if stored != previous {
        store_cursor(database, stored)?;
    }
    if let (true, Some(read_through)) = (is_collecting, read_through) {
        collect_garbage(database, read_through)?;
    }
    Ok(StoredBatch { cursor: stored, has_only_messages, has_erased })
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
        delete_obsolete_attributes(database)?;
        delete_obsolete_attachment_rows(database, read_through)?;
        delete_obsolete_group_rows(database, read_through)?;
        delete_obsolete_deletions(database, read_through)?;
        CollectedThrough(read_through).store(database)?;
    }
    Ok(())
}

const MAX_BATCH_ENTRIES: usize = 256;
/// Batches whose signatures are verified in parallel and that share a transaction.
const MAX_VERIFYING_BATCHES: usize = 4;
const RESTART_DELAY: Duration = Duration::from_secs(2);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(24 * 3600);

#[cfg(test)]
mod tests {
    use vireo_protocol::Event;

    use super::*;
    use crate::profile::history::{load_last_position, raise_cursors};
    use crate::test_device::TestDevice;

    #[test]
    fn batch_that_spans_a_recovery_stores_the_cursor_of_each_incarnation() {
        let (device, now) = (TestDevice::generate(), Timestamp::now());
        let items = [(1, 1), (1, 2), (2, 1)].map(|(incarnation, position)| {
            let entry =
                TimelineEntry { incarnation, position, appended_at: now, event: Event::Reset };
            Item::Entry(entry, Ok(()))
        });
        let database = &device.database;
        store_items(database, device.to_recipient(), items.into(), now, None, false).unwrap();
        database.execute_batch("DELETE FROM history").unwrap();
        assert_eq!(
            [1, 2].map(|incarnation| load_last_position(database, incarnation)),
            [Ok(2), Ok(1)]
        );
    }

    #[test]
    fn cursor_that_an_earlier_release_has_left_behind_is_raised() {
        let database = TestDevice::generate().database;
        for (incarnation, position) in [(1, 1), (1, 2), (3, 1), (4, 1)] {
            let cursor = Cursor { incarnation, position };
            let entry = Entry { cursor, appended_at: Timestamp(0), kind: EntryKind::Control };
            insert_entry(&database, &entry).unwrap();
        }
        database.execute_batch("REPLACE INTO cursors VALUES (1, 1, 0), (4, 5, 0)").unwrap();
        raise_cursors(&database).unwrap();
        let positions = [1, 2, 3, 4].map(|incarnation| load_last_position(&database, incarnation));
        assert_eq!(positions, [2, 0, 1, 5].map(Ok));
    }
}
