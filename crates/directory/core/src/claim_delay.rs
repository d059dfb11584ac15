//! How long a recovery should wait for the data of a silent home.

use std::time::Duration;

use vireo_protocol::RelayId;
use vireo_protocol::directory::Admission;
use vireo_protocol::takeover::TakeoverPhase;
use vireo_state::ReadError;

use crate::Transaction;

impl Transaction<'_> {
    /// Returns for how long a recovery from `home` should try a move first.
    ///
    /// A claim against a silent home commits before the end of its lease only if the home or an
    /// exporter is running, and then a move succeeds too. So waiting until then costs no time.
    pub fn compute_claim_delay(
        &mut self,
        home: RelayId,
        takeover_delay: Duration,
    ) -> Result<Duration, ReadError> {
        let takeover = self.read_takeover(home)?;
        let time_to_export = match (takeover.phase, takeover.exporter) {
            _ if self.get_admission(home)? == Some(Admission::Decommissioned) => {
                return Ok(Duration::ZERO);
            }
            (TakeoverPhase::Complete, _) => return Ok(Duration::ZERO),
            (TakeoverPhase::Inactive, _) if self.is_committing(home) => return Ok(Duration::ZERO),
            (TakeoverPhase::Returning, _) if self.is_committing(home) => Some(Duration::ZERO),
            // An exporter or mirror that is silent now may only be restarting.
            (_, Some(_)) => Some(Duration::ZERO),
            (_, None) => self.compute_takeover_delay(&takeover, takeover_delay)?,
        };
        let lease_time = self.get_remaining_lease_time(home);
        let time_to_export = time_to_export.filter(|&time| time <= lease_time + EXPORT_MARGIN);
        Ok(time_to_export.map_or(lease_time, |time| lease_time.max(time + EXPORT_MARGIN)))
    }
}

/// How long after the end of the lease a takeover is still awaited, and how long it may then take
/// to restore the store.
const EXPORT_MARGIN: Duration = Duration::from_hours(1);
