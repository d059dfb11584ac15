//! Verifies the signatures of concurrent logins in one batch, which halves their cost.

use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use vireo_protocol::{FederationId, InvalidSignature, Login, Signed, verify_batch};

type CheckResult = Result<(), InvalidSignature>;

pub(crate) struct LoginChecks {
    federation: FederationId,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The next poll of any of their callers takes them all.
    waiting: Vec<(Signed<Login>, oneshot::Sender<CheckResult>)>,
    last_login_at: Option<Instant>,
}

impl LoginChecks {
    pub(crate) fn new(federation: FederationId) -> Self {
        Self { federation, state: Mutex::default() }
    }

    /// A login that closely follows another first yields to the other ready connections.
    pub(crate) async fn verify_signature(&self, login: Signed<Login>, now: Instant) -> CheckResult {
        let (sender, result) = oneshot::channel();
        let mut must_yield = {
            let mut state = self.state.lock();
            state.waiting.push((login, sender));
            let previous_time = state.last_login_at.replace(now);
            state.waiting.len() < MAX_BATCH_LENGTH
                && previous_time.is_some_and(|time| now < time + CONCURRENCY_INTERVAL)
        };
        poll_fn(|context| match std::mem::take(&mut must_yield) {
            true => {
                context.waker().wake_by_ref();
                Poll::Pending
            }
            false => Poll::Ready(()),
        })
        .await;
        let waiting = std::mem::take(&mut self.state.lock().waiting);
        let (logins, senders): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
        let results = verify_batch(self.federation, logins, &|_| false);
        for (sender, result) in senders.into_iter().zip(results) {
            // The device may have disconnected.
            let _ = sender.send(result.map(drop).map_err(|(_, error)| error));
        }
        result.await.expect("whoever takes a login sends its result")
    }
}

const CONCURRENCY_INTERVAL: Duration = Duration::from_millis(1);
/// About 2 ms of work. A longer batch is hardly cheaper for each signature.
const MAX_BATCH_LENGTH: usize = 64;

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use vireo_protocol::{Nonce, SecretKey};

    use super::*;

    #[test]
    fn each_login_of_a_batch_gets_its_own_result_although_another_is_abandoned() {
        let (key, federation) = (SecretKey::from_seed([1; 32]), FederationId([2; 32]));
        let (checks, now) = (LoginChecks::new(federation), Instant::now());
        let start_check = |index: u8| {
            let (account, device, relay) = (key.to_id(), key.to_id(), key.to_id());
            let login = Login { account, device, relay, nonce: Nonce([index; 32]) };
            let signed_federation = if index % 3 == 2 { FederationId([3; 32]) } else { federation };
            Box::pin(checks.verify_signature(key.sign(signed_federation, login), now))
        };
        assert_eq!(start_check(0).now_or_never(), Some(Ok(())));
        let mut pending_checks = Vec::from_iter((1..7).map(start_check));
        assert!(pending_checks.iter_mut().all(|check| check.now_or_never().is_none()));
        drop(pending_checks.remove(0));
        let results = pending_checks.into_iter().map(|check| check.now_or_never().unwrap().is_ok());
        assert_eq!(Vec::from_iter(results), [false, true, true, false, true]);
    }
}
