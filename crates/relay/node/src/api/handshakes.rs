//! Admission of TLS handshakes, so that a node starts no more than it and its clients can finish.
//!
//! See `journal/reconnect-storms.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

/// The connections that wait to start their handshake. Those with a waiting request start first, and
/// among equals the newest, because its client is the furthest from its timeout.
///
/// Each start takes a token and each completion returns two, so the rate follows the completions.
/// Unlike a limit on concurrent handshakes, this lets no slow client occupy a slot.
pub(crate) struct HandshakeQueue {
    state: Mutex<State>,
    changed: Notify,
    worker_count: u32,
}

struct State {
    /// By urgency and arrival. Bounded by the connection limit.
    waiters: BTreeMap<(bool, u64), oneshot::Sender<()>>,
    last_waiter_id: u64,
    token_count: u32,
    refilled_at: Instant,
}

impl HandshakeQueue {
    /// Creates the queue of a runtime with `worker_count` threads.
    pub(crate) fn new(worker_count: u32) -> Self {
        let state = State {
            waiters: BTreeMap::new(),
            last_waiter_id: 0,
            token_count: MAX_TOKEN_COUNT * worker_count,
            refilled_at: Instant::now(),
        };
        Self { state: Mutex::new(state), changed: Notify::new(), worker_count }
    }

    /// Waits until a handshake may start. Dropping the future leaves the queue.
    pub(crate) async fn wait_for_admission(&self, is_urgent: bool) {
        let (sender, admission) = oneshot::channel();
        let waiter_id = {
            let state = &mut *self.state.lock();
            state.last_waiter_id += 1;
            state.waiters.insert((is_urgent, state.last_waiter_id), sender);
            (is_urgent, state.last_waiter_id)
        };
        let _entry = QueueEntry { queue: self, waiter_id };
        self.changed.notify_one();
        let _ = admission.await;
    }

    pub(crate) fn record_completion(&self) {
        self.add_tokens(&mut self.state.lock(), TOKENS_PER_COMPLETION);
        self.changed.notify_one();
    }

    /// Admits one batch in each round of the scheduler. Started handshakes and logged-in devices
    /// therefore run first, and wait for at most one batch.
    pub(crate) async fn admit_handshakes(&self) {
        let mut round_duration = Duration::ZERO;
        loop {
            let started_at = Instant::now();
            if self.admit_batch(started_at, round_duration) {
                tokio::task::yield_now().await;
                round_duration = started_at.elapsed();
            } else if self.state.lock().waiters.is_empty() {
                self.changed.notified().await;
            } else {
                let _ = timeout(REFILL_INTERVAL, self.changed.notified()).await;
            }
        }
    }

    /// Returns whether it admitted any handshake.
    fn admit_batch(&self, now: Instant, round_duration: Duration) -> bool {
        let state = &mut *self.state.lock();
        let refill_count = (now - state.refilled_at).div_duration_f64(REFILL_INTERVAL) as u32;
        state.refilled_at += REFILL_INTERVAL * refill_count;
        self.add_tokens(state, refill_count.saturating_mul(self.worker_count));
        // One for each millisecond of the last round, so that message load cannot starve handshakes.
        let batch_size = round_duration.as_millis().clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE) as u32;
        let admitted_count =
            (batch_size * self.worker_count).min(state.token_count).min(state.waiters.len() as u32);
        state.token_count -= admitted_count;
        for (_, waiter) in (0..admitted_count).filter_map(|_| state.waiters.pop_last()) {
            let _ = waiter.send(());
        }
        admitted_count > 0
    }

    fn add_tokens(&self, state: &mut State, count: u32) {
        state.token_count =
            state.token_count.saturating_add(count).min(MAX_TOKEN_COUNT * self.worker_count);
    }
}

struct QueueEntry<'a> {
    queue: &'a HandshakeQueue,
    waiter_id: (bool, u64),
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.queue.state.lock().waiters.remove(&self.waiter_id);
    }
}

// The counts and the refill are for each worker thread.
const MIN_BATCH_SIZE: u128 = 4;
const MAX_BATCH_SIZE: u128 = 32;
/// Completions arrive in bursts, whose tokens must not be lost.
const MAX_TOKEN_COUNT: u32 = 2048;
/// While no handshake completes, 500 start in a second, which takes about a tenth of a core.
const REFILL_INTERVAL: Duration = Duration::from_millis(2);
const TOKENS_PER_COMPLETION: u32 = 2;

#[cfg(test)]
mod tests {
    use futures_util::future::{BoxFuture, FutureExt};

    use super::*;

    const URGENT_INDEX: u32 = 1;

    type Waiters<'a> = Vec<(u32, BoxFuture<'a, ()>)>;

    #[test]
    fn urgent_and_newest_connections_start_first_and_abandoned_ones_are_skipped() {
        let queue = HandshakeQueue::new(1);
        let mut waiters = add_waiters(&queue, 10);
        waiters.retain(|(index, _)| ![6, 8].contains(index));
        assert!(queue.admit_batch(Instant::now(), Duration::ZERO));
        assert_eq!(take_admitted(&mut waiters), [URGENT_INDEX, 5, 7, 9]);
    }

    #[test]
    fn admissions_follow_completions_and_continue_slowly_without_any() {
        let queue = HandshakeQueue::new(1);
        let created_at = queue.state.lock().refilled_at;
        let mut waiters = add_waiters(&queue, 3000);
        let mut count_admissions = |elapsed| {
            while queue.admit_batch(created_at + elapsed, Duration::ZERO) {}
            take_admitted(&mut waiters).len() as u32
        };
        assert_eq!(count_admissions(Duration::ZERO), MAX_TOKEN_COUNT);
        (0..5).for_each(|_| queue.record_completion());
        assert_eq!(count_admissions(Duration::ZERO), 10);
        assert_eq!(count_admissions(3 * REFILL_INTERVAL), 3);
    }

    #[test]
    fn batch_grows_with_the_duration_of_a_round() {
        let queue = HandshakeQueue::new(1);
        let mut waiters = add_waiters(&queue, 100);
        for (round_ms, expected_count) in [(0, 4), (20, 20), (5000, 32)] {
            queue.admit_batch(Instant::now(), Duration::from_millis(round_ms));
            assert_eq!(take_admitted(&mut waiters).len(), expected_count);
        }
    }

    fn add_waiters(queue: &HandshakeQueue, count: u32) -> Waiters<'_> {
        let mut waiters = (0..count)
            .map(|index| (index, queue.wait_for_admission(index == URGENT_INDEX).boxed()))
            .collect();
        assert!(take_admitted(&mut waiters).is_empty());
        waiters
    }

    fn take_admitted(waiters: &mut Waiters<'_>) -> Vec<u32> {
        let admitted = waiters.extract_if(.., |(_, waiter)| waiter.now_or_never().is_some());
        admitted.map(|(index, _)| index).collect()
    }
}
