//! Devices with the library's backoff and slow start, against a queue of limited capacity.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use vireo_protocol::{AccountRequest, DeviceId, MessageKey, Timestamp};
use vireo_reliability::Backoff;

use super::tests::{create_account, create_submit};
use super::{Input, InputQueue};

/// One batch of submits in each step.
const STEP: Duration = Duration::from_millis(100);
const CAPACITY_PER_STEP: usize = 192;
const BURST_DURATION: Duration = Duration::from_secs(20);
const DEVICE_COUNT: usize = 8000;

#[test]
fn burst_is_served_at_capacity_and_in_about_the_order_of_arrival() {
    let waits = run_burst(2 * CAPACITY_PER_STEP, 0);
    // In exactly that order, the median would be 10 s and the maximum 20 s.
    assert!(waits[waits.len() / 2] < Duration::from_secs(11), "{:?}", waits[waits.len() / 2]);
    let p99 = waits[waits.len() * 99 / 100];
    assert!(p99 < Duration::from_secs(24), "p99 is {p99:?}");
}

#[test]
fn burst_of_heavy_senders_does_not_make_others_wait_for_its_backlog() {
    let waits = run_burst(CAPACITY_PER_STEP / 4, 100);
    let p99 = waits[waits.len() * 99 / 100];
    assert!(p99 < Duration::from_secs(7), "p99 is {p99:?}");
}

#[derive(Clone, Default)]
struct Device {
    /// The creation time of each message that is not saved.
    messages: VecDeque<Duration>,
    unanswered_count: usize,
    unanswered_limit: Option<usize>,
    retry_at: Option<Duration>,
    failure_count: u32,
}

/// Returns the sorted waits of the burst's `count_per_step` messages. Each of `heavy_count` further
/// devices sends 3 messages in each step of the burst.
fn run_burst(count_per_step: usize, heavy_count: usize) -> Vec<Duration> {
    let mut random = StdRng::seed_from_u64(1);
    let mut devices = vec![Device::default(); DEVICE_COUNT + heavy_count];
    let (mut queue, mut active, mut waits) = (InputQueue::default(), BTreeSet::new(), Vec::new());
    let mut now = Duration::ZERO;
    while now < 4 * BURST_DURATION {
        now += STEP;
        let is_burst = now <= BURST_DURATION;
        let count = if is_burst { count_per_step } else { CAPACITY_PER_STEP / 4 };
        let mut choose_device =
            || (random.random::<f64>().powf(1.5) * DEVICE_COUNT as f64) as usize;
        let heavy = (DEVICE_COUNT..devices.len()).flat_map(|index| [index; 3]).filter(|_| is_burst);
        for index in Vec::from_iter((0..count).map(|_| choose_device()).chain(heavy)) {
            devices[index].messages.push_back(now);
            active.insert(index);
        }
        let mut order = Vec::from_iter(active.iter().copied());
        rand::seq::SliceRandom::shuffle(&mut order[..], &mut random);
        for index in order {
            devices[index].transmit_submits(index, &mut queue, now, &mut random);
        }
        for index in queue.take_batch().1 {
            let device = &mut devices[index];
            let created_at = device.messages.pop_front().unwrap();
            (device.unanswered_count, device.failure_count) = (device.unanswered_count - 1, 0);
            device.unanswered_limit = device.unanswered_limit.map(|limit| limit + 1);
            if index < DEVICE_COUNT && created_at <= BURST_DURATION {
                waits.push(now - created_at);
            }
            if device.messages.is_empty() {
                active.remove(&index);
            }
        }
    }
    assert_eq!(waits.len(), count_per_step * BURST_DURATION.div_duration_f64(STEP) as usize);
    waits.sort_unstable();
    println!("p50 {:?}, p99 {:?}", waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
    waits
}

impl Device {
    fn transmit_submits(
        &mut self,
        index: usize,
        queue: &mut InputQueue<usize>,
        now: Duration,
        random: &mut StdRng,
    ) {
        self.retry_at.take_if(|retry_at| *retry_at <= now && self.unanswered_count == 0);
        while self.retry_at.is_none()
            && self.unanswered_limit.is_none_or(|limit| self.unanswered_count < limit)
            && let Some(&created_at) = self.messages.get(self.unanswered_count)
        {
            let account = create_account(index as u32);
            let mut input = create_submit(account);
            if let Input::Request { request: AccountRequest::Submit(submit), device, .. } =
                &mut input
            {
                // The devices' clocks differ.
                let time = Timestamp(index as u64 * 37) + created_at;
                submit.envelope.message.key = MessageKey::new(time, [0; 10]);
                *device = DeviceId(account.0);
            }
            let Err(refusal) = queue.push_input(input, index, now) else {
                self.unanswered_count += 1;
                continue;
            };
            let backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));
            let delay = backoff.compute_delay(self.failure_count).mul_f64(random.random());
            let retry_after =
                refusal.retry_delay + Duration::from_millis(random.random_range(250..1000));
            (self.retry_at, self.unanswered_limit) = (Some(now + delay.max(retry_after)), Some(1));
            self.failure_count += 1;
        }
    }
}
