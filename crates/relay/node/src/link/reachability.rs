//! Whether other relays can connect to this node, as the directory finds by trying it.
//!
//! A relay that can only dial out would receive an account, and then none of its mail.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use vireo_core::Reachability;
use vireo_directory_client::DirectoryError;
use vireo_protocol::{AccountId, RegisterOperation};

use crate::Leader;

/// The last probe's result, which concurrent moves share. Only a move or a recovery starts a probe.
#[derive(Default)]
pub(crate) struct ReachabilityCache(Mutex<State>);

#[derive(Default)]
struct State {
    /// The result, and when it expires.
    result: Option<(Reachability, Instant)>,
    is_probing: bool,
    waiting_accounts: HashSet<AccountId>,
}

impl ReachabilityCache {
    /// Returns whether the last probe has failed. Starts none.
    pub(super) fn has_failure(&self) -> bool {
        matches!(self.0.lock().result, Some((Reachability::Unreachable { .. }, _)))
    }
}

impl Leader {
    /// Implements [`vireo_core::Host::check_reachability`].
    pub(crate) fn check_reachability(self: &Arc<Self>, account: AccountId) -> Reachability {
        let (mut state, now) = (self.links.reachability.0.lock(), Instant::now());
        state.result.take_if(|(_, expires_at)| *expires_at <= now);
        let is_probe_due = match state.result {
            Some((Reachability::Reachable, expires_at)) => expires_at < now + SUCCESS_LIFETIME / 2,
            Some(_) => false,
            None => true,
        };
        if is_probe_due && !std::mem::replace(&mut state.is_probing, true) {
            self.spawn_task(self.clone().refresh_reachability());
        }
        if let Some((reachability, _)) = &state.result {
            return reachability.clone();
        }
        if state.waiting_accounts.len() < MAX_WAITING_ACCOUNTS {
            state.waiting_accounts.insert(account);
        }
        Reachability::Unknown
    }

    async fn refresh_reachability(self: Arc<Self>) {
        let result = match self.probe_peer_port().await {
            Ok(None) => Some((Reachability::Reachable, Instant::now() + SUCCESS_LIFETIME)),
            Ok(Some(cause)) => {
                tracing::warn!(
                    cause,
                    "refusing moves and recoveries: peers.address is unreachable"
                );
                Some((Reachability::Unreachable { cause }, Instant::now() + FAILURE_LIFETIME))
            }
            Err(error) => {
                tracing::warn!(%error, "moves and recoveries wait for a probe of peers.address");
                None
            }
        };
        let mut state = self.links.reachability.0.lock();
        state.is_probing = false;
        let accounts = std::mem::take(&mut state.waiting_accounts);
        if result.is_some() {
            state.result = result;
            accounts.into_iter().for_each(|id| self.send_operation(RegisterOperation::Read(id)));
        }
    }

    /// Returns why the directory cannot connect. A refusal is final, so it takes two failures.
    async fn probe_peer_port(&self) -> Result<Option<String>, DirectoryError> {
        let (directory, address) = (&self.relay.directory, &self.relay.config.peers.address);
        if directory.probe_peer_port(address.clone()).await?.is_none() {
            return Ok(None);
        }
        sleep(CONFIRMATION_DELAY).await;
        directory.probe_peer_port(address.clone()).await
    }
}

/// In its second half a new probe runs, so that a stream of moves never waits for one.
const SUCCESS_LIFETIME: Duration = Duration::from_secs(10);
const FAILURE_LIFETIME: Duration = Duration::from_secs(5);
const CONFIRMATION_DELAY: Duration = Duration::from_millis(500);
/// Further accounts continue when their partition repeats its read, within a second.
const MAX_WAITING_ACCOUNTS: usize = 4096;
