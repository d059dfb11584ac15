//! Keeps the chunks of attachments out of the queues that messages use. See `journal/attachments.md`.

use std::collections::{HashMap, VecDeque};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use vireo_protocol::{AccountId, ApiError, ErrorCode};
use vireo_reliability::ChunkWindow;

/// Runs as many operations on chunks at once as do not prolong each other. The others wait here, and
/// their accounts take turns.
pub(crate) struct ChunkLimiter {
    state: Mutex<State>,
    created_at: Instant,
}

#[derive(Default)]
struct State {
    window: ChunkWindow,
    waiters: HashMap<AccountId, VecDeque<oneshot::Sender<()>>>,
    /// The keys of `waiters`.
    turns: VecDeque<AccountId>,
    waiter_count: usize,
}

/// An operation that waits, or is in the window. Dropping it ends both.
struct Ticket<'a> {
    limiter: &'a ChunkLimiter,
    admission: oneshot::Receiver<()>,
    is_admitted: bool,
    has_succeeded: bool,
}

impl Default for ChunkLimiter {
    fn default() -> Self {
        Self { state: Mutex::default(), created_at: Instant::now() }
    }
}

impl ChunkLimiter {
    /// Runs `operation` in the turn of `account`, or refuses it if too many wait.
    pub async fn run_operation<T>(
        &self,
        account: AccountId,
        operation: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let mut ticket = self.add_waiter(account)?;
        ticket.is_admitted = (&mut ticket.admission).await.is_ok();
        let result = operation.await;
        ticket.has_succeeded = result.is_ok();
        result
    }

    fn add_waiter(&self, account: AccountId) -> Result<Ticket<'_>, ApiError> {
        let state = &mut *self.state.lock();
        let own_count = state.waiters.get(&account).map_or(0, VecDeque::len);
        // The more chunks wait, the fewer each account may add, so that a few cannot exclude the others.
        if own_count * MIN_ACCOUNT_COUNT + state.waiter_count >= MAX_WAITERS {
            let detail = "the relay has more chunks of attachments than it can transfer";
            let retry_after_ms = rand::random_range(250..1000);
            return Err(
                ApiError::new(ErrorCode::Overloaded, detail).with_retry_after_ms(retry_after_ms)
            );
        }
        let (sender, admission) = oneshot::channel();
        state.turns.extend((own_count == 0).then_some(account));
        state.waiters.entry(account).or_default().push_back(sender);
        state.waiter_count += 1;
        self.admit_waiters(state);
        Ok(Ticket { limiter: self, admission, is_admitted: false, has_succeeded: false })
    }

    fn admit_waiters(&self, state: &mut State) {
        while state.window.can_send(vireo_link::MAX_ATTACHMENT_FRAMES)
            && let Some(account) = state.turns.pop_front()
        {
            let waiters = state.waiters.get_mut(&account).expect("an account with a turn waits");
            if waiters.pop_front().is_some_and(|waiter| waiter.send(()).is_ok()) {
                state.window.record_send(self.created_at.elapsed());
            }
            state.waiter_count -= 1;
            match waiters.is_empty() {
                true => drop(state.waiters.remove(&account)),
                false => state.turns.push_back(account),
            }
        }
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let state = &mut *self.limiter.state.lock();
        self.admission.close();
        if self.has_succeeded {
            state.window.record_acknowledgement(self.limiter.created_at.elapsed());
        } else if self.is_admitted || self.admission.try_recv().is_ok() {
            state.window.record_failure();
        }
        self.limiter.admit_waiters(state);
    }
}

/// 64 MiB of uploads.
const MAX_WAITERS: usize = 1024;
/// One account can add a whole window of a peer link.
const MIN_ACCOUNT_COUNT: usize = 6;

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::future::pending;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn busy_account_neither_excludes_nor_delays_another_and_cancellation_frees_the_window() {
        let (limiter, order) = (ChunkLimiter::default(), RefCell::new(Vec::new()));
        let run_operation = |index: u8| {
            let order = &order;
            limiter.run_operation(AccountId([index; 32]), async move {
                order.borrow_mut().push(index);
                Ok(())
            })
        };
        let mut first = Box::pin(limiter.run_operation::<()>(AccountId([0; 32]), pending()));
        let mut cancelled = Box::pin(run_operation(3));
        assert!((&mut first).now_or_never().is_none() && (&mut cancelled).now_or_never().is_none());
        let mut others = Box::pin(join_all([1; 1000].into_iter().chain([2]).map(run_operation)));
        assert!(tokio::task::unconstrained(&mut others).now_or_never().is_none());
        drop((first, cancelled));

        let results = others.await;
        let refusal_count = results.iter().filter(|result| result.is_err()).count();
        assert_eq!(refusal_count, 1000 - MAX_WAITERS.div_ceil(MIN_ACCOUNT_COUNT + 1));
        assert_eq!(order.borrow()[..3], [1, 2, 1]);
        assert_eq!(limiter.state.lock().window.count_sent_chunks(), 0);
    }
}
