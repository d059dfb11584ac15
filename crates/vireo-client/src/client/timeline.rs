//! Reading the timeline. Applications read only what the profile has durably stored.

use std::collections::VecDeque;

use tokio::sync::watch;
use vireo_protocol::{AccountRequest, Cursor};

use crate::entry::START_CURSOR;
use crate::former_homes::Trigger;
use crate::inbox::Inbox;
use crate::platform::time::timeout;
use crate::profile::history::{delete_entries, delete_first_entries, load_cursor, load_entries};
use crate::{Client, Entry, Error, Result};

/// Every entry after a cursor, once and in order: first the stored ones, then new ones.
pub struct Timeline {
    client: Client,
    /// The last entry loaded into `loaded`.
    cursor: Option<Cursor>,
    loaded: VecDeque<Entry>,
    progress: watch::Receiver<Option<Result<Cursor>>>,
}

impl Timeline {
    /// Waits for the next entry. Cancel safe.
    ///
    /// Fails if the device is revoked, the profile cannot be written, or the home repeats, reorders
    /// or skips a position.
    pub async fn next_entry(&mut self) -> Result<Entry> {
        loop {
            if let Some(entry) = self.loaded.pop_front() {
                return Ok(entry);
            }
            let progress = self.progress.borrow_and_update().clone();
            self.loaded = self.client.read_history(self.cursor).await?.into();
            match self.loaded.back() {
                Some(last) => self.cursor = Some(last.cursor),
                None => {
                    progress.transpose()?;
                    self.progress.changed().await.map_err(|_| Error::Closed)?;
                }
            }
        }
    }

    /// Waits for the next entry, and returns it with those that are available at once. Cancel safe.
    pub async fn next_entries(&mut self) -> Result<Vec<Entry>> {
        let first = self.next_entry().await?;
        Ok(std::iter::once(first).chain(self.loaded.drain(..)).collect())
    }
}

impl Client {
    /// Streams the entries after `after`, or from the start.
    pub fn stream_timeline(&self, after: Option<Cursor>) -> Timeline {
        let progress = self.start_inbox();
        Timeline { client: self.clone(), cursor: after, loaded: VecDeque::new(), progress }
    }

    /// Stores every entry that the home has now, and returns the cursor of the last.
    pub async fn synchronize(&self) -> Result<Cursor> {
        let mut progress = self.start_inbox();
        let session = &self.context.session;
        if self.context.read_former_homes(Trigger::Synchronization).await? {
            self.wait_for_placeholders().await?;
        }
        let stored = self.get_history_cursor().await?;
        let mut info = self.context.fetch_account().await?;
        if let Some(row) = self.context.report_home_change(*info.route).await? {
            // A home that saves nothing must not prevent the read.
            let append = async { self.wait_for_outcome(self.wait_for_row(row).await?.key).await };
            let _ = timeout(HOME_CHANGE_TIMEOUT, append).await;
            self.context.profile.write(crate::home_changes::forget_notice_row).await?;
            info = self.context.fetch_account().await?;
        }
        let end = Cursor { incarnation: info.route.incarnation, position: info.last_position };
        if end.incarnation == stored.incarnation && end < stored {
            return Err(Error::RelayMisbehaved(format!(
                "the timeline ends at position {}, and this device has read position {}",
                end.position, stored.position
            )));
        }
        let is_finished = |progress: &Option<Result<Cursor>>| {
            progress
                .as_ref()
                .is_some_and(|result| !result.as_ref().is_ok_and(|stored| *stored < end))
        };
        progress.wait_for(is_finished).await.map_err(|_| Error::Closed)?.clone().transpose()?;
        // The inbox does not wait for its acknowledgement, which a process that exits would lose.
        if info.acknowledged_position < end.position {
            self.context.wait_for_saved_replies().await?;
            match session.update_account(AccountRequest::Acknowledge(end)).await {
                Err(Error::Refused(error)) => {
                    tracing::debug!(%error, "the acknowledgement was refused")
                }
                result => result?,
            }
        }
        self.context.report_missed_changes(&info).await?;
        self.context.reconcile_recovered_settings(end.incarnation).await?;
        Ok(end)
    }

    /// Reads one page of the stored entries after `after`, without the network. Empty at the end.
    pub async fn read_history(&self, after: Option<Cursor>) -> Result<Vec<Entry>> {
        let after = after.unwrap_or(START_CURSOR);
        self.context.erase_expired_messages().await?;
        self.context.profile.read(move |database| load_entries(database, after)).await
    }

    /// Returns the cursor of the last entry that the profile has stored, without the network.
    pub async fn get_history_cursor(&self) -> Result<Cursor> {
        self.context.profile.read(load_cursor).await
    }

    /// Deletes the stored entries up to `through` permanently, and returns their number.
    ///
    /// Also deletes the messages that were sent before that entry arrived. A cursor beyond the last
    /// stored entry deletes all sent messages. On a nearly full disk, it takes several transactions.
    pub async fn delete_history(&self, through: Cursor) -> Result<usize> {
        let (profile, mut entry_count, mut has_rest) = (&self.context.profile, 0, true);
        while has_rest {
            let byte_count = profile.get_database_bytes().await?;
            let capacity = profile.measure_capacity(byte_count).await?;
            if capacity >= byte_count {
                break;
            }
            let delete = move |database: &_| delete_first_entries(database, through, capacity);
            let part_count;
            (part_count, has_rest) = profile.erase(delete).await?;
            entry_count += part_count;
        }
        Ok(entry_count + profile.erase(move |database| delete_entries(database, through)).await?)
    }

    pub(super) fn start_inbox(&self) -> watch::Receiver<Option<Result<Cursor>>> {
        self.inbox.get_or_init(|| Inbox::start(self.context.clone())).progress.clone()
    }
}

const HOME_CHANGE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);
