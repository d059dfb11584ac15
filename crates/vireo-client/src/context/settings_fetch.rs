//! Fetches the home's settings.

use vireo_protocol::SettingsQuery;
use vireo_protocol::limits::{MAX_BLOCKED_SENDERS, MAX_PAGE_BLOCKED_SENDERS};

use crate::payload::notice::HomeTime;
use crate::profile::settings::StoredSettings;
use crate::session::DeviceSession;
use crate::{Error, Result};

impl StoredSettings {
    /// Gets the home's settings, of which it sends only the pages that differ from this copy.
    pub async fn fetch_current(&self, session: &DeviceSession) -> Result<Self> {
        let mut current = Self::default();
        for _ in 0..=MAX_BLOCKED_SENDERS as usize / MAX_PAGE_BLOCKED_SENDERS {
            let after = current.settings.blocked_senders.last().copied();
            let known = self.settings.get_page(after);
            let query = SettingsQuery { after, known_digest: Some(known.compute_digest()) };
            let page = session.get_settings(query).await?;
            if after.is_some() && page.incarnation != current.incarnation {
                let detail = "the account was recovered between two pages of its settings";
                return Err(Error::Unreachable(detail.to_owned()));
            }
            let mut settings = page.settings.unwrap_or(known);
            let is_last_page = settings.blocked_senders.len() < MAX_PAGE_BLOCKED_SENDERS;
            settings.blocked_senders.append(&mut current.settings.blocked_senders);
            (current.incarnation, current.settings) = (page.incarnation, settings);
            if is_last_page {
                return Ok(current);
            }
        }
        Err(Error::RelayMisbehaved(format!("got more than {MAX_BLOCKED_SENDERS} blocked senders")))
    }
}

/// Returns a time on the home's clock that precedes the next request of `session`.
pub(crate) async fn read_home_time(session: &DeviceSession) -> Result<HomeTime> {
    let incarnation = session.wait_for_login().await?.route.incarnation;
    let timestamp = session.state().borrow().get_min_relay_time().ok_or(Error::Closed)?;
    Ok(HomeTime { incarnation, timestamp })
}
