//! The workload file. `docs/workload-format.md` defines every field.

mod faults;
mod fleet;
mod schema;
#[cfg(test)]
pub mod tests;
mod validation;

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
pub use faults::ScheduledFault;
pub use schema::*;
use vireo_protocol::mirror::MAX_MIRROR_COUNT;

use crate::time::{MILLISECOND, Time, from_seconds};

/// The name of the cohort of all accounts that no `[[cohorts]]` entry takes.
const DEFAULT_COHORT: &str = "default";
/// Relay `i` is in site `i % SITE_COUNT`.
pub const SITE_COUNT: usize = 4;

impl Workload {
    /// Reads a workload file; see [`Self::parse`].
    pub fn load(path: &Path, rate_multiplier: f64) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read workload {}", path.display()))?;
        Self::parse(&text, rate_multiplier)
            .with_context(|| format!("invalid workload {}", path.display()))
    }

    /// Parses a workload, multiplies its scalable rates by `rate_multiplier` and validates it.
    pub fn parse(text: &str, rate_multiplier: f64) -> Result<Self> {
        let mut workload: Self = toml::from_str(text)?;
        for stream in workload.streams.iter_mut().filter(|stream| stream.scalable) {
            stream.rate_profile.iter_mut().for_each(|(_, rate)| *rate *= rate_multiplier);
        }
        assign_default_names(workload.faults.iter_mut().map(|fault| &mut fault.name));
        assign_default_names(workload.device_events.iter_mut().map(|event| &mut event.name));
        validation::validate_workload(&workload)?;
        Ok(workload)
    }

    /// Returns the end of the load phase.
    pub fn get_duration(&self) -> Time {
        from_seconds(self.duration_s)
    }

    /// Returns the delivery window.
    pub fn get_delivery_window(&self) -> Time {
        from_seconds(self.relays.delivery_window_s)
    }

    /// Returns the index of a validated cohort name. The cohort `default` has the last index.
    pub fn get_cohort_index(&self, name: &str) -> usize {
        self.cohorts.iter().position(|cohort| cohort.name == name).unwrap_or(self.cohorts.len())
    }

    /// Converts a validated relay index, which counts from the end if negative.
    pub fn resolve_relay(&self, index: i64) -> usize {
        index.rem_euclid(self.relays.count as i64) as usize
    }

    /// Converts a validated inclusive range of relay indices.
    pub fn resolve_relay_range(&self, [low, high]: [i64; 2]) -> Range<usize> {
        self.resolve_relay(low)..self.resolve_relay(high) + 1
    }

    /// Returns each relay's fraction of the accounts.
    pub fn get_relay_shares(&self) -> Vec<f64> {
        let fleet_fraction = self.fleet.as_ref().and_then(|fleet| fleet.account_fraction);
        let Some(fraction) = fleet_fraction else { return self.get_zipf_shares(self.relays.count) };
        let peer_shares = self.get_zipf_shares(self.get_peer_count());
        let mut shares = Vec::from_iter(peer_shares.iter().map(|share| share * (1.0 - fraction)));
        shares.resize(self.relays.count, fraction / (self.relays.count - shares.len()) as f64);
        shares
    }

    fn get_zipf_shares(&self, relay_count: usize) -> Vec<f64> {
        let largest = self.relays.largest_relay_fraction.filter(|_| relay_count > 1);
        let weights = (usize::from(largest.is_some())..relay_count)
            .map(|index| ((index + 1) as f64).powf(-self.relays.size_zipf_exponent));
        let scale = (1.0 - largest.unwrap_or_default()) / weights.clone().sum::<f64>();
        largest.into_iter().chain(weights.map(|weight| weight * scale)).collect()
    }

    /// Returns the number of mirrors of `relay`.
    pub fn get_mirror_count(&self, relay: usize) -> usize {
        let get_key = |key: &str| self.relays.config.get("mirror")?.get(key);
        let is_enabled = get_key("enabled").and_then(toml::Value::as_bool).unwrap_or(true);
        let is_replicated = get_relay_value(&self.relays.replica_counts, relay) > Some(1);
        let count = get_key("count").and_then(toml::Value::as_integer).unwrap_or(1);
        // The relay refuses a count outside of this range, and names the key.
        if is_enabled && !is_replicated { (count as usize).clamp(1, MAX_MIRROR_COUNT) } else { 0 }
    }

    /// Returns the destinations of a `[[moves]]` entry with their weights.
    pub fn get_destinations(&self, entry: &Move) -> Vec<(usize, f64)> {
        let uniform =
            entry.destination_range.into_iter().flat_map(|range| self.resolve_relay_range(range));
        let weighted = entry
            .destination_weights
            .iter()
            .map(|&(relay, weight)| (self.resolve_relay(relay), weight));
        uniform.map(|relay| (relay, 1.0)).chain(weighted).filter(|pair| pair.1 > 0.0).collect()
    }

    /// Returns the client round trip plus half the round trip between two homes.
    pub fn get_network_delay(&self, sender_home: usize, recipient_home: usize) -> Time {
        let site_round_trip_ms =
            self.network.site_round_trip_ms[sender_home % SITE_COUNT][recipient_home % SITE_COUNT];
        let relay_delay_ms =
            if sender_home == recipient_home { 0.0 } else { site_round_trip_ms / 2.0 };
        ((self.network.client_round_trip_ms + relay_delay_ms) * MILLISECOND as f64) as Time
    }

    /// Returns an upper estimate of the devices' connections. A device of a replicated relay has two.
    pub fn estimate_device_connection_count(&self) -> usize {
        let is_replicated = |relay: &usize| {
            *relay >= self.get_peer_count()
                || get_relay_value(&self.relays.replica_counts, *relay) > Some(1)
        };
        let shares = self.get_relay_shares();
        let replicated_share: f64 =
            (0..shares.len()).filter(is_replicated).map(|relay| shares[relay]).sum();
        (self.estimate_online_device_count() as f64 * (1.0 + replicated_share)) as usize
    }

    fn estimate_online_device_count(&self) -> usize {
        let (accounts, shares) = (&self.accounts, self.get_relay_shares());
        let connect_events =
            self.device_events.iter().filter(|event| event.kind == DeviceEventKind::Connect);
        let get_connected_fraction = |cohort: &str| -> f64 {
            connect_events
                .clone()
                .filter(|event| event.cohort == cohort)
                .map(|event| event.account_fraction)
                .sum()
        };
        let mean_device_count: f64 = accounts
            .device_count_weights
            .iter()
            .map(|&(count, weight)| f64::from(count) * weight)
            .sum();
        let default_fraction = accounts.online_fraction + get_connected_fraction(DEFAULT_COHORT);
        let mut total = f64::from(accounts.count) * mean_device_count * default_fraction;
        for cohort in &self.cohorts {
            let share: f64 = shares[self.resolve_relay_range(cohort.relay_range)].iter().sum();
            let by_fraction =
                f64::from(accounts.count) * share * cohort.account_fraction.unwrap_or_default();
            let fraction = match cohort.presence {
                PresenceKind::Online | PresenceKind::FirstDeviceOnline => 1.0,
                PresenceKind::Sessions | PresenceKind::Offline => {
                    get_connected_fraction(&cohort.name)
                }
            };
            total += cohort.account_count.map_or(by_fraction, |count| count as f64)
                * cohort.device_count.map_or(mean_device_count, f64::from)
                * fraction;
        }
        total as usize
    }

    /// Returns the sum of the streams' highest rates, in messages per second.
    pub fn get_peak_rate(&self) -> f64 {
        let get_peak =
            |stream: &Stream| stream.rate_profile.iter().map(|step| step.1).fold(0.0, f64::max);
        self.streams.iter().map(get_peak).sum()
    }
}

/// Returns the value for `relay` of a list whose last value applies to all remaining relays.
pub fn get_relay_value<T: Copy>(values: &[T], relay: usize) -> Option<T> {
    values.get(relay).or(values.last()).copied()
}

/// Names each unnamed entry of an array by its number.
fn assign_default_names<'a>(names: impl Iterator<Item = &'a mut String>) {
    for (name, number) in names.zip(1..).filter(|(name, _)| name.is_empty()) {
        *name = format!("#{number}");
    }
}
