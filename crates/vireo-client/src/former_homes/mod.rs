//! Reading, without the user, what a recovery has left unread at the former home.
//!
//! A device tries that home before it reads the new incarnation, which keeps the order. If the home
//! is down, later attempts add its messages at new positions.

pub(crate) mod archive;

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use vireo_protocol::{Cursor, ErrorCode, Timestamp, Verify};
use vireo_reliability::Backoff;

use crate::context::Context;
use crate::pages::PageReader;
use crate::pages::positions::Item;
use crate::payload::notice::{Archive, Notice};
use crate::platform::time::{Instant, sleep, timeout};
use crate::profile::former_homes::{FormerHome, FormerHomes, record_archive, update_former_home};
use crate::profile::history::load_cursor;
use crate::profile::properties::Property;
use crate::session::CONNECTION_ROUND_TRIP_COUNT;
use crate::{Error, Result};

/// Why the former homes are tried.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Trigger {
    /// The history is about to continue in a new incarnation.
    Recovery,
    Synchronization,
    /// A resend is due, and an archive may report that its message has expired. Only the first
    /// attempt delays it.
    Resend,
    /// No caller waits for the attempt.
    Timer,
}

impl Trigger {
    fn is_attempt_due(self, home: &FormerHome, now: Timestamp) -> bool {
        let delay = RETRY_BACKOFF.compute_delay(home.attempt_count);
        match self {
            Self::Resend => home.attempt_count == 0,
            Self::Recovery if home.attempt_count < URGENT_ATTEMPT_COUNT => true,
            _ => !(home.attempted_at..home.attempted_at + delay).contains(&now),
        }
    }
}

impl Context {
    /// Repeats the attempts that have failed.
    pub async fn run_former_home_reads(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Err(error) = self.read_former_homes(Trigger::Timer).await {
                tracing::warn!(%error, "reading the former homes failed");
            }
        }
    }

    /// Makes the attempts that are due, and returns whether there were any. A home's failure is no error.
    pub async fn read_former_homes(&self, trigger: Trigger) -> Result<bool> {
        let mut has_attempted = false;
        for home in self.profile.read(FormerHomes::load).await?.unwrap_or_default().0 {
            // The inbox first finds out which messages this device has shown.
            if self.is_profile_restored().await? {
                break;
            }
            has_attempted |= self.attempt_former_home(home, trigger).await?;
        }
        Ok(has_attempted)
    }

    /// Returns whether the attempt was due.
    async fn attempt_former_home(&self, home: FormerHome, trigger: Trigger) -> Result<bool> {
        let now = self.session.wait_for_relay_time().await?;
        if !trigger.is_attempt_due(&home, now) {
            return Ok(false);
        }
        // This precedes the attempt, so that a silent home cannot delay every short-lived process.
        let count_attempt = move |home: &mut FormerHome| {
            (home.attempt_count, home.attempted_at) = (home.attempt_count + 1, now);
            home.attempt_count <= MAX_ATTEMPT_COUNT
        };
        if !self.update_former_home(home, count_attempt).await? {
            return Ok(false);
        }
        let duration =
            if trigger == Trigger::Timer { BACKGROUND_TIMEOUT } else { FOREGROUND_TIMEOUT };
        let (started_at, mut read) = (Instant::now(), Box::pin(self.read_former_home(home)));
        let mut result = timeout(duration, &mut read).await;
        // A page is stored only as a whole, so a short-lived process must finish a slow one.
        while result.is_err()
            && home.attempt_count < URGENT_ATTEMPT_COUNT
            && started_at.elapsed() < SLOW_TRANSFER_TIMEOUT
            && self
                .federation
                .get_archive_progress_time()
                .is_some_and(|time| time.elapsed() < STALL_TIMEOUT)
        {
            result = timeout(STALL_TIMEOUT, &mut read).await;
        }
        drop(read);
        match result {
            Ok(Err(error @ Error::Profile(_))) => return Err(error),
            Ok(Ok(true)) => drop(self.update_former_home(home, |_| false).await?),
            // The home has no such archive, or does not list this device.
            Ok(Err(Error::Refused(error)))
                if matches!(error.code, ErrorCode::NotFound | ErrorCode::Unauthorized) =>
            {
                self.update_former_home(home, |_| false).await?;
            }
            result => {
                tracing::debug!(home = %home.archive.relay, ?result, "the archive was not read")
            }
        }
        Ok(true)
    }

    /// Returns whether the history lacks entries that this device has acknowledged.
    async fn is_profile_restored(&self) -> Result<bool> {
        let login = self.session.wait_for_login().await?;
        let acknowledged =
            Cursor { incarnation: login.route.incarnation, position: login.acknowledged_position };
        Ok(acknowledged.position > 0 && acknowledged > self.profile.read(load_cursor).await?)
    }

    /// Searches the start of `incarnation` for the recovering devices' notices, so that the archives
    /// can be read in order. The inbox finds a later notice.
    pub async fn find_announced_homes(&self, incarnation: u64) -> Result<()> {
        let (mut pages, mut cursor) = (PageReader::new(self), Cursor { incarnation, position: 0 });
        for _ in 0..MAX_SEARCHED_PAGE_COUNT {
            let Some(items) = pages.read_page(&mut cursor).await? else { break };
            let archives = self.record_announced_homes(&items).await?;
            if archives.iter().any(|archive| archive.incarnation == incarnation - 1) {
                break;
            }
        }
        Ok(())
    }

    /// Records and returns the archives that the notices in `items` name for this device.
    async fn record_announced_homes(&self, items: &[Item]) -> Result<Vec<Archive>> {
        let (own, mut archives) = (self.to_recipient(), Vec::new());
        for (_, envelope, notice) in items.iter().filter_map(Item::decode_notice) {
            if let Notice::FormerHome { archive, devices } = notice
                && envelope.message.flow.sender == own.account
                && devices.contains(&own.device)
                && envelope.verify(own.federation).is_ok()
            {
                self.profile.write(move |database| record_archive(database, archive)).await?;
                archives.push(archive);
            }
        }
        Ok(archives)
    }

    /// Reads the archives that `items`, the first page of `incarnation`, names. Their entries would
    /// otherwise get new positions, at which a restored profile would show them again.
    fn read_preceding_homes<'a>(
        &'a self,
        incarnation: u64,
        items: &'a [Item],
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if self.profile.read(load_cursor).await?.incarnation >= incarnation {
                return Ok(());
            }
            let announced = self.record_announced_homes(items).await?;
            for home in self.profile.read(FormerHomes::load).await?.unwrap_or_default().0 {
                if home.archive.incarnation < incarnation && announced.contains(&home.archive) {
                    self.attempt_former_home(home, Trigger::Recovery).await?;
                }
            }
            Ok(())
        })
    }

    /// Returns false if `home` accepts no connection in time.
    async fn read_former_home(&self, home: FormerHome) -> Result<bool> {
        let duration =
            self.federation.add_round_trips(CONNECT_TIMEOUT, CONNECTION_ROUND_TRIP_COUNT);
        let Ok(result) =
            timeout(duration, self.federation.check_connection(home.archive.relay)).await
        else {
            return Ok(false);
        };
        result?;
        // The home answers `moving` until it has seen the commit of the claim.
        let retry_until = Instant::now() + duration;
        let is_retried = |error: &Error| error.is_retryable() && Instant::now() < retry_until;
        while let Some(page) = self.fetch_archive_page(home.archive, is_retried).await? {
            let byte_count = page.byte_count;
            self.read_preceding_homes(home.archive.incarnation, &page.items).await?;
            self.store_archive_page(page, true).await?;
            let count_bytes = move |home: &mut FormerHome| {
                home.fetched_bytes += byte_count;
                home.fetched_bytes < MAX_FETCHED_BYTES
            };
            if !self.update_former_home(home, count_bytes).await? {
                break;
            }
        }
        Ok(true)
    }

    async fn update_former_home(
        &self,
        home: FormerHome,
        update: impl Fn(&mut FormerHome) -> bool + Send + 'static,
    ) -> Result<bool> {
        self.profile.write(move |database| update_former_home(database, home.archive, update)).await
    }
}

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const FOREGROUND_TIMEOUT: Duration = Duration::from_secs(20);
/// The largest page at 32 kbit/s. Only the first `URGENT_ATTEMPT_COUNT` attempts get it, which bounds the
/// delay that a dishonest former home can cause.
const SLOW_TRANSFER_TIMEOUT: Duration = Duration::from_mins(4);
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const BACKGROUND_TIMEOUT: Duration = Duration::from_mins(10);
const POLL_INTERVAL: Duration = Duration::from_mins(1);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_hours(1));
/// The first attempts before a new incarnation ignore the backoff.
const URGENT_ATTEMPT_COUNT: u32 = 4;
/// Up to 341 entries, and fewer on a slow connection.
const MAX_SEARCHED_PAGE_COUNT: usize = 5;
/// At least 30 days.
const MAX_ATTEMPT_COUNT: u32 = 750;
/// Bounds what a dishonest former home can make a device store.
const MAX_FETCHED_BYTES: u64 = 256 << 20;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_attempt_delays_a_resend() {
        let archive = Archive { relay: vireo_protocol::RelayId([1; 32]), incarnation: 1 };
        let attempted_at = Timestamp(0);
        for attempt_count in 0..=URGENT_ATTEMPT_COUNT {
            let home = FormerHome { archive, attempt_count, attempted_at, fetched_bytes: 0 };
            let is_due =
                Trigger::Resend.is_attempt_due(&home, attempted_at + Duration::from_hours(24));
            assert_eq!(is_due, attempt_count == 0, "attempt_count {attempt_count}");
        }
    }
}
