//! The directory's time: the median of its voters' clocks, which a minority cannot move.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::Timestamp;

/// What one node knows about the voters' wall clocks. Each `uptime` is on its monotonic clock.
#[derive(Debug, Default)]
pub struct VoterClocks {
    /// Each other voter's clock at uptime zero, by its last answer. It outlasts an outage of that voter.
    origins: BTreeMap<String, Timestamp>,
    /// The same for the last median.
    median_origin: Option<Timestamp>,
}

impl VoterClocks {
    /// Records that the clock of the voter at `address` showed `time`.
    pub fn record_time(&mut self, address: String, time: Timestamp, uptime: Duration) {
        self.origins.insert(address, time - uptime);
    }

    /// Forgets every voter that is not among `addresses`.
    pub fn retain_voters(&mut self, addresses: &[String]) {
        self.origins.retain(|address, _| addresses.contains(address));
    }

    /// Returns the last result of [`Self::compute_median`], advanced to `uptime`.
    pub fn extrapolate_median(&self, uptime: Duration) -> Option<Timestamp> {
        self.median_origin.map(|origin| origin + uptime)
    }

    /// Returns the median of the other voters' clocks and `own_time`. Of two middle values, it is
    /// the nearer one to the last median, because the other may just have stepped.
    pub fn compute_median(&mut self, own_time: Timestamp, uptime: Duration) -> Timestamp {
        let mut times = Vec::from_iter(self.origins.values().map(|&origin| origin + uptime));
        times.push(own_time);
        times.sort_unstable();
        let previous = self.extrapolate_median(uptime).unwrap_or(own_time);
        let [lower, upper] = [(times.len() - 1) / 2, times.len() / 2].map(|index| times[index]);
        let median = std::cmp::min_by_key(lower, upper, |time| time.0.abs_diff(previous.0));
        self.median_origin = Some(median - uptime);
        median
    }
}
