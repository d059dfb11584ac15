//! A semaphore that serves its waiters by priority.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Compared in order; the lowest is served first.
pub(crate) type Priority = (u32, i64);

pub(crate) struct PrioritySemaphore(Arc<Mutex<State>>);

struct State {
    available_count: usize,
    /// By priority and arrival.
    waiters: BTreeMap<(Priority, u64), oneshot::Sender<Permit>>,
    arrival_count: u64,
}

/// Passes to the next waiter when it is dropped.
pub(crate) struct Permit(Option<Arc<Mutex<State>>>);

impl PrioritySemaphore {
    pub fn new(available_count: usize) -> Self {
        let state = State { available_count, waiters: BTreeMap::new(), arrival_count: 0 };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Cancel safe.
    pub async fn acquire(&self, priority: Priority) -> Permit {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.0.lock();
            if state.available_count > 0 {
                state.available_count -= 1;
                return Permit(Some(self.0.clone()));
            }
            state.arrival_count += 1;
            let arrival_index = state.arrival_count;
            state.waiters.insert((priority, arrival_index), sender);
        }
        receiver.await.expect("a waiter is removed only to get a permit")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(shared) = self.0.take() else { return };
        loop {
            let mut state = shared.lock();
            let Some((_, waiter)) = state.waiters.pop_first() else {
                state.available_count += 1;
                return;
            };
            drop(state);
            match waiter.send(Self(Some(shared.clone()))) {
                Ok(()) => return,
                Err(mut unused) => unused.0 = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn permit_passes_to_the_lowest_priority_value_that_still_waits() {
        let semaphore = PrioritySemaphore::new(1);
        let permit = semaphore.acquire((0, 0)).now_or_never();
        let mut waiters = [3, 1, 2].map(|value| Box::pin(semaphore.acquire((value, 0))));
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        let [mut last, cancelled, next] = waiters;
        drop((cancelled, permit));
        assert!(last.as_mut().now_or_never().is_none());
        assert!(next.now_or_never().is_some());
        assert!(last.now_or_never().is_some());
    }
}
