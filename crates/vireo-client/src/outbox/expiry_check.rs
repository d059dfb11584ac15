//! Keeps a message that has expired at a former home from being sent again after a recovery.
//!
//! A device that has missed the answer to its submit finds the outcome only in that home's archive.

use std::collections::HashSet;
use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, Cursor, Event, ExpiryReason, MessageKey};

use crate::context::Context;
use crate::payload::notice::Archive;
use crate::platform::time::timeout;
use crate::profile::former_homes::list_unread_archives;
use crate::profile::outbox::RowId;
use crate::profile::properties::Property;
use crate::profile::sent::raise_status;
use crate::profile::sql::{Encoded, Statements};
use crate::session::CONNECTION_ROUND_TRIP_COUNT;
use crate::{Error, Result, SentStatus};

/// The last incarnation in which a process has started a search. A silent former home delays no other.
#[derive(Serialize, Deserialize)]
struct SearchedIncarnation(u64);

impl Property for SearchedIncarnation {
    const NAME: &'static str = "expiry_search_incarnation";
}

#[derive(Default)]
pub(super) struct ExpiryCheck {
    /// The incarnation in which this process has last examined the requeued messages.
    incarnation: u64,
    /// No row is sealed for these until the search ends.
    pub recipients: HashSet<AccountId>,
    /// The keys for the search that the outbox has yet to start.
    pub unstarted: Option<HashSet<MessageKey>>,
}

impl ExpiryCheck {
    /// Returns the requeued messages whose only attempt has expired, and schedules a search for the others.
    pub fn list_expired_rows(
        &mut self,
        database: &Connection,
        incarnation: u64,
    ) -> Result<Vec<(RowId, MessageKey, ExpiryReason)>> {
        if incarnation <= self.incarnation.max(1) {
            return Ok(Vec::new());
        }
        let sql = "SELECT outbox_queued.id, key, sent.recipient, status
                   FROM outbox_queued CROSS JOIN sent USING (message_id)
                   WHERE outbox_queued.addressee_key = key";
        let is_searched =
            SearchedIncarnation::load(database)?.is_some_and(|last| last.0 >= incarnation);
        let mut expired = Vec::new();
        for (id, Encoded(key), Encoded(recipient), Encoded(status)) in
            database.query_rows(sql, [])?
        {
            if let SentStatus::Expired(reason) = status {
                expired.push((id, key, reason));
            } else if !is_searched {
                self.recipients.insert(recipient);
                self.unstarted.get_or_insert_default().insert(key);
            }
        }
        if self.unstarted.is_some() {
            SearchedIncarnation(incarnation).store(database)?;
        }
        self.incarnation = incarnation;
        Ok(expired)
    }

    pub fn finish_search(&mut self) {
        self.recipients.clear();
        self.incarnation = 0;
    }
}

/// Stores the expiries of `keys` that the unread archives yield in time.
pub(super) async fn search_archives(context: &Context, keys: HashSet<MessageKey>) {
    let search = async {
        // Storing the new route records the former home.
        context.fetch_account().await?;
        for (archive, position) in
            context.profile.read(list_unread_archives).await?.into_iter().rev()
        {
            if let Err(error) = search_archive(context, archive, position, &keys).await {
                tracing::debug!(%error, home = %archive.relay, "cannot search the archive for expiries");
            }
        }
        Ok::<_, Error>(())
    };
    let duration =
        context.federation.add_round_trips(SEARCH_TIMEOUT, CONNECTION_ROUND_TRIP_COUNT + 2);
    drop(timeout(duration, search).await);
}

async fn search_archive(
    context: &Context,
    Archive { relay, incarnation }: Archive,
    mut position: u64,
    keys: &HashSet<MessageKey>,
) -> Result<()> {
    let Context { federation, account, device_key, .. } = context;
    // The home answers `moving` until it has seen the commit of the claim.
    let should_retry = |error: &Error| matches!(error, Error::Refused(_)) && error.is_retryable();
    loop {
        let cursor = Cursor { incarnation, position };
        let read_page = || federation.read_archive(relay, *account, device_key, cursor);
        let page = federation.options().retry_request(read_page, should_retry).await?;
        let Some(last) = page.entries.last() else { return Ok(()) };
        position = last.position;
        let expiries = Vec::from_iter(page.entries.iter().filter_map(|entry| match entry.event {
            Event::Expired { key, reason, .. } if keys.contains(&key) => {
                Some((key, SentStatus::Expired(reason)))
            }
            _ => None,
        }));
        if !expiries.is_empty() {
            let store = context.profile.write(move |database| {
                expiries
                    .into_iter()
                    .try_for_each(|(key, status)| raise_status(database, key, status).map(drop))
            });
            store.await?;
        }
        if position >= page.last_position {
            return Ok(());
        }
    }
}

const SEARCH_TIMEOUT: Duration = Duration::from_secs(5);
