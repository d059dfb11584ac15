//! The call that reads a former home's archive.

use vireo_protocol::ErrorCode;

use crate::discovery::discover_destination;
use crate::payload::notice::Archive;
use crate::profile::properties::{FirstIncarnation, Property};
use crate::reader::deferred::find_last_placeholder;
use crate::{Client, Error, Result};

impl Client {
    /// Adds to the history the entries that the former home at `relay_url` holds, and that this device
    /// had not read before a recovery. Returns their number. The client does this by itself,
    /// so this call usually adds none.
    ///
    /// If the history already continues after the recovery, their old cursors get `Control` entries,
    /// and each message or failure follows at a new position. Ratchets keep the keys of 40 skipped
    /// messages of a session, so earlier ones may be unreadable. A linked device gets no entry
    /// from before its link. A revoked or replaced device can call this too.
    pub async fn fetch_archive(&self, relay_url: &str) -> Result<usize> {
        let relay = discover_destination(&self.context.federation, relay_url, &drop).await?;
        let mut entry_count = 0;
        let first = self.context.profile.read(FirstIncarnation::load).await?;
        let (route, is_active) = match self.get_account().await {
            Err(error @ Error::LoginRefused(_)) => {
                let federation = &self.context.federation;
                let look_up = || federation.look_up_route(self.account());
                let route =
                    federation.options().retry_request(look_up, Error::is_retryable).await?;
                (route.ok_or(error)?, false)
            }
            result => (result?.route, true),
        };
        for incarnation in first.map_or(1, |first| first.0)..route.incarnation {
            match self.fetch_archived_incarnation(Archive { relay, incarnation }, is_active).await {
                Err(error) if error.is_refusal(ErrorCode::NotFound) => {}
                result => entry_count += result?,
            }
        }
        self.wait_for_placeholders().await.map(|()| entry_count)
    }

    /// Waits until the home's timeline has a position for each deferred entry.
    pub(crate) async fn wait_for_placeholders(&self) -> Result<()> {
        tokio::select! {
            biased;
            result = self.wait_for_last_placeholder() => result,
            _ = self.context.session.wait_for_login_refusal() => Ok(()),
        }
    }

    async fn wait_for_last_placeholder(&self) -> Result<()> {
        let Some(id) = self.context.profile.read(find_last_placeholder).await? else {
            return Ok(());
        };
        match self.wait_for_row(id).await {
            Ok(saved) => self.wait_for_outcome(saved.key).await.map(drop),
            // The outbox repeats the notice under another key.
            Err(Error::Refused(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn fetch_archived_incarnation(&self, archive: Archive, is_active: bool) -> Result<usize> {
        let mut entry_count = 0;
        while let Some(page) = self.context.fetch_archive_page(archive, Error::is_retryable).await?
        {
            entry_count += self.context.store_archive_page(page, is_active).await?;
        }
        Ok(entry_count)
    }
}
