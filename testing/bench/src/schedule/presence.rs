//! When each device is scheduled online, and when it is replaced.

use serde::Serialize;

use super::events::{ScheduledDeviceEvent, generate_device_events};
use super::population::{AccountIndex, DeviceIndex, Population};
use crate::random::Generator;
use crate::time::{NEVER, Time, from_seconds};
use crate::workload::{DeviceEventKind, PresenceKind, Workload};

/// An interval in which a device is scheduled online.
#[derive(Clone, Copy, Serialize)]
pub struct Session {
    /// The account of `device`.
    pub account: AccountIndex,
    /// The online device.
    pub device: DeviceIndex,
    /// Inclusive start; `-NEVER` for an initially online device.
    pub start: Time,
    /// Exclusive end; `NEVER` for a session that outlasts the load phase.
    pub end: Time,
}

/// The sessions and events of all devices.
#[derive(Serialize)]
pub struct Presence {
    /// Sorted by device and start.
    pub sessions: Vec<Session>,
    /// Sorted by device and time.
    pub device_events: Vec<ScheduledDeviceEvent>,
}

impl Presence {
    /// Generates the sessions and device events.
    pub fn generate(workload: &Workload, population: &Population) -> Self {
        let device_events = generate_device_events(workload, population);
        let mut presence = Self { sessions: Vec::new(), device_events };
        let generator = Generator::for_table(workload.seed, "accounts", 0);
        for account in 0..workload.accounts.count {
            let cohort = workload.cohorts.get(population.get_cohort_index(account));
            let devices = population.get_devices(account);
            for device in devices.clone() {
                let mut intervals = match cohort.map(|cohort| cohort.presence).unwrap_or_default() {
                    PresenceKind::Sessions => {
                        sample_intervals(workload, generator.derive_for(device.into()))
                    }
                    PresenceKind::Offline => Vec::new(),
                    PresenceKind::FirstDeviceOnline if device != devices.start => Vec::new(),
                    PresenceKind::Online | PresenceKind::FirstDeviceOnline => vec![(-NEVER, NEVER)],
                };
                if let Some(time) =
                    presence.get_event_times(device, DeviceEventKind::Connect).next()
                {
                    intervals.retain(|&(start, _)| start <= time);
                    let current = intervals.pop_if(|&mut (_, end)| end >= time);
                    intervals.push((current.map_or(time, |(start, _)| start), NEVER));
                }
                let sessions = intervals.into_iter().map(|(start, end)| Session {
                    account,
                    device,
                    start,
                    end,
                });
                presence.sessions.extend(sessions);
            }
        }
        presence
    }

    /// Returns the sessions of all devices of `account`.
    pub fn get_sessions(&self, account: AccountIndex) -> impl Iterator<Item = &Session> {
        let first = self.sessions.partition_point(|session| session.account < account);
        self.sessions[first..].iter().take_while(move |session| session.account == account)
    }

    /// Returns how many times `device` has been replaced at `time`.
    pub fn get_generation(&self, device: DeviceIndex, time: Time) -> u32 {
        let times = self.get_event_times(device, DeviceEventKind::Replace);
        times.filter(|&replaced_at| replaced_at <= time).count() as u32
    }

    /// Returns when a sample that starts at `time` in `session` ends early: at the end of the
    /// session or at the next replacement of its device.
    pub fn get_sample_cutoff(&self, session: &Session, time: Time) -> Time {
        let mut times = self.get_event_times(session.device, DeviceEventKind::Replace);
        times.find(|&replaced_at| replaced_at > time).unwrap_or(NEVER).min(session.end)
    }

    fn get_event_times(
        &self,
        device: DeviceIndex,
        kind: DeviceEventKind,
    ) -> impl Iterator<Item = Time> {
        let first = self.device_events.partition_point(|event| event.device < device);
        self.device_events[first..]
            .iter()
            .take_while(move |event| event.device == device)
            .filter(move |event| event.kind == kind)
            .map(|event| event.time)
    }
}

fn sample_intervals(workload: &Workload, mut generator: Generator) -> Vec<(Time, Time)> {
    let online_fraction = workload.accounts.online_fraction;
    if online_fraction >= 1.0 {
        return vec![(-NEVER, NEVER)];
    }
    let mut intervals = Vec::new();
    if online_fraction <= 0.0 {
        return intervals;
    }
    let online_mean_s = workload.accounts.mean_session_s;
    let offline_mean_s = online_mean_s * (1.0 - online_fraction) / online_fraction;
    let mut is_online = generator.sample_bool(online_fraction);
    let mut start = -NEVER;
    while start != NEVER {
        let length_s =
            generator.sample_exponential(if is_online { online_mean_s } else { offline_mean_s });
        let end = start.max(0) + from_seconds(length_s).max(1);
        let end = if end < workload.get_duration() { end } else { NEVER };
        if is_online {
            intervals.push((start, end));
        }
        (start, is_online) = (end, !is_online);
    }
    intervals
}
