//! Scheduled moves and device events.

use serde::Serialize;

use super::population::{AccountIndex, DeviceIndex, Population, round_fraction};
use crate::random::Generator;
use crate::time::{Time, from_seconds};
use crate::workload::{DeviceEventKind, Workload};

/// The first request of one account under one `[[moves]]` entry.
#[derive(Clone, Serialize)]
pub struct ScheduledMove {
    /// Time of the first request.
    pub time: Time,
    /// The account that moves.
    pub account: AccountIndex,
    /// Index of the `[[moves]]` entry.
    pub entry_index: usize,
    /// Draws the destinations, which depend on the home at the time of each hop.
    pub generator: Generator,
}

/// One `[[device_events]]` entry applied to one device.
#[derive(Clone, Copy, Serialize)]
pub struct ScheduledDeviceEvent {
    /// Time of the event.
    pub time: Time,
    /// The affected device.
    pub device: DeviceIndex,
    /// What happens to the device.
    pub kind: DeviceEventKind,
}

/// Generates the moves that start in the load phase.
pub fn generate_moves(workload: &Workload, population: &Population) -> Vec<ScheduledMove> {
    let mut moves = Vec::new();
    for (entry_index, entry) in workload.moves.iter().enumerate() {
        let mut generator = Generator::for_table(workload.seed, "moves", entry_index);
        let members = &population.cohort_members[workload.get_cohort_index(&entry.cohort)];
        for account in sample_fraction(&mut generator, members, entry.account_fraction) {
            let [low, high] = entry.start_interval_s;
            let time = from_seconds(
                low + (high - low) * generator.sample_unit().powf(entry.start_time_exponent),
            );
            let generator = generator.derive_for(account.into());
            moves.push(ScheduledMove { time, account, entry_index, generator });
        }
    }
    moves.retain(|scheduled| scheduled.time <= workload.get_duration());
    moves
}

/// Generates the device events of the load phase, sorted by device and time.
pub fn generate_device_events(
    workload: &Workload,
    population: &Population,
) -> Vec<ScheduledDeviceEvent> {
    let mut events = Vec::new();
    for (entry_index, entry) in workload.device_events.iter().enumerate() {
        let mut generator = Generator::for_table(workload.seed, "device_events", entry_index);
        let members = &population.cohort_members[workload.get_cohort_index(&entry.cohort)];
        for account in sample_fraction(&mut generator, members, entry.account_fraction) {
            let time = from_seconds(generator.sample_range(entry.interval_s));
            let mut devices = population.get_devices(account);
            if entry.kind == DeviceEventKind::Replace {
                let device = devices.start + generator.sample_index(devices.len()) as DeviceIndex;
                devices = device..device + 1;
            }
            events.extend(devices.map(|device| ScheduledDeviceEvent {
                time,
                device,
                kind: entry.kind,
            }));
        }
    }
    events.retain(|event| event.time <= workload.get_duration());
    events.sort_by_key(|event| (event.device, event.time));
    events
}

fn sample_fraction(
    generator: &mut Generator,
    members: &[AccountIndex],
    fraction: f64,
) -> Vec<AccountIndex> {
    generator.sample_subset(members.to_vec(), round_fraction(members.len(), fraction))
}
