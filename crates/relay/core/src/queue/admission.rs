//! Which submits an overloaded partition admits: those whose device has waited longest.
//!
//! The backlog of a burst waits in the devices. If chance decided whose retry fits the queue, some
//! would wait five times as long as others. So a submit needs a minimum age, which rises while the
//! queue is long and falls while it is short. See `journal/overload-admission.md`.

use std::time::Duration;

use vireo_protocol::{DeviceId, MessageKey};

use crate::unordered_map::UnorderedMap;

#[derive(Default)]
pub(super) struct Admission {
    /// Zero unless the partition is overloaded.
    min_age: Duration,
    updated_at: Duration,
    refused_at: Duration,
    /// The devices that have been refused in this overload.
    devices: UnorderedMap<DeviceId, DeviceClock>,
    pruned_at: Duration,
}

/// Gives each submit of a device the time from which its age counts.
struct DeviceClock {
    /// The device's first refusal, advanced by each admission. So an old key gains no priority.
    earliest_at: Duration,
    /// The lowest observed difference between the partition's time and that of a key.
    key_offset_ms: i64,
    used_at: Duration,
}

impl Admission {
    /// Decides a submit of the authenticated `device`. A refusal has the time until it is old enough.
    pub fn admit_submit(
        &mut self,
        device: DeviceId,
        key: MessageKey,
        QueueState { load, is_full, is_account_full }: QueueState,
        now: Duration,
    ) -> Result<(), Duration> {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        if is_full || !self.min_age.is_zero() {
            let change = elapsed.as_secs_f64() * (GAIN * (load - 1.0)).min(1.0);
            let min_age = self.min_age.as_secs_f64() + change.min(MAX_STEP.as_secs_f64());
            self.min_age = Duration::from_secs_f64(min_age.max(0.0)).min(MAX_AGE);
        }
        self.prune_devices(now);
        let key_ms = key.timestamp().0 as i64;
        let key_offset_ms = now.as_millis() as i64 - key_ms;
        let has_space = self.devices.len() < MAX_DEVICE_COUNT;
        let clock = self.devices.get_mut(&device);
        let created_at = match &clock {
            Some(clock) => {
                let time_ms = key_ms + clock.key_offset_ms.min(key_offset_ms);
                Duration::from_millis(time_ms.max(0) as u64).max(clock.earliest_at)
            }
            None if has_space => now,
            // Without a clock it would never become old enough.
            None => Duration::ZERO,
        };
        let age = now.saturating_sub(created_at);
        // A short queue admits younger submits too, so that no capacity is lost.
        let required_age = self.min_age.mul_f64((2.0 * load - 0.25).clamp(0.0, 1.0));
        let is_admitted = !is_full && !is_account_full && age + AGE_TOLERANCE >= required_age;
        if let Some(clock) = clock {
            (clock.key_offset_ms, clock.used_at) = (clock.key_offset_ms.min(key_offset_ms), now);
            if is_admitted {
                clock.earliest_at = (created_at + ADMISSION_COST).min(now);
            }
        } else if !is_admitted && has_space {
            self.devices
                .insert(device, DeviceClock { earliest_at: now, key_offset_ms, used_at: now });
        }
        if is_admitted {
            return Ok(());
        }
        self.refused_at = now;
        Err(self.min_age.saturating_sub(age))
    }

    fn prune_devices(&mut self, now: Duration) {
        if !self.devices.is_empty() && now > self.refused_at + MAX_AGE {
            self.devices = UnorderedMap::default();
        } else if self.devices.len() >= MAX_DEVICE_COUNT && now > self.pruned_at + PRUNE_INTERVAL {
            self.pruned_at = now;
            self.devices.retain(|_, clock| now <= clock.used_at + MAX_AGE);
        }
    }
}

/// The queue of submits at the arrival of one.
#[derive(Clone, Copy, Default)]
pub(super) struct QueueState {
    /// Its length as a multiple of the target under overload.
    pub load: f64,
    /// Whether it takes no submit.
    pub is_full: bool,
    /// Whether it takes none of this account.
    pub is_account_full: bool,
}

/// By how many seconds the minimum age changes in a second, for each unit of `load` above 1.
const GAIN: f64 = 1.5;
const MAX_STEP: Duration = Duration::from_millis(100);
/// Beyond it, chance decides among the submits of this age.
const MAX_AGE: Duration = Duration::from_secs(60);
/// The shortest delay of a retry.
const AGE_TOLERANCE: Duration = Duration::from_millis(250);
/// A device keeps its age for 5 messages a second, so that heavy senders cannot make others wait.
const ADMISSION_COST: Duration = Duration::from_millis(200);
/// For each partition: about 10 MiB.
const MAX_DEVICE_COUNT: usize = 100_000;
const PRUNE_INTERVAL: Duration = Duration::from_secs(5);
