//! Renews the lease at the directory, once a second.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use vireo_directory_client::{DirectoryError, ReceiptUpdate, Renewal};
use vireo_protocol::{ErrorCode, Route, Signed};

use crate::lease::clock::read_uptime_ms;
use crate::lease::{Command, Lease, LeaseError, RENEWAL_INTERVAL};

impl Lease {
    /// Publishes each receipt, and extends the lease once the directory holds one of this boot.
    pub(crate) async fn renew_as_leader<F: Future<Output = bool>>(
        &self,
        record_claims: &impl Fn(Vec<Signed<Route>>) -> F,
    ) -> Result<(), LeaseError> {
        let mut receipts = self.0.receipt.subscribe();
        receipts.mark_changed();
        let mut expected = None;
        let mut conflict_start_time = None;
        while receipts.changed().await.is_ok() {
            let Some(receipt) = *receipts.borrow_and_update() else { continue };
            let update = ReceiptUpdate { receipt, expected };
            let Some((uptime_ms, renewal)) = self.request_renewal(Some(update)).await? else {
                continue;
            };
            let Some(stored) = renewal.receipt else { continue };
            if self.is_outside_history(stored)? {
                self.send_command(Command::ConfirmRollback(stored.record));
            } else if renewal.has_running_copy {
                if conflict_start_time.get_or_insert_with(Instant::now).elapsed() > CONFLICT_TIMEOUT
                {
                    return Err(LeaseError::RunningCopy);
                }
            } else if stored.boot_id != receipt.boot_id {
                if expected.replace(stored.record) != Some(stored.record) {
                    receipts.mark_changed();
                }
            } else if renewal.claims.is_empty() || record_claims(renewal.claims).await {
                expected = None;
                self.extend_lease(uptime_ms, renewal.lease_ms);
            }
        }
        Ok(())
    }

    /// Keeps a lease for a failover during a directory outage. A follower cannot record claims, so
    /// it uses only renewals without any: the group has durably recorded all earlier ones.
    pub(crate) async fn renew_as_follower(&self) -> Result<(), LeaseError> {
        loop {
            if self.0.replica.subscribe_status().borrow().is_ready {
                self.load_stored_state()?;
                if let Some((uptime_ms, renewal)) = self.request_renewal(None).await?
                    && renewal.claims.is_empty()
                    && let Some(stored) = renewal.receipt
                    && !self.is_outside_history(stored)?
                {
                    self.extend_lease(uptime_ms, renewal.lease_ms);
                }
            }
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    /// Returns the uptime at which the request was sent and the answer, or `None` to try again.
    async fn request_renewal(
        &self,
        update: Option<ReceiptUpdate>,
    ) -> Result<Option<(u64, Renewal)>, LeaseError> {
        let uptime_ms = read_uptime_ms();
        let result = self.0.directory.renew_lease(update).await;
        self.record_renewal_error(result.as_ref().err());
        let renewal = match result {
            Ok(renewal) => renewal,
            Err(DirectoryError::Refused(error)) if error.code == ErrorCode::Unauthorized => {
                return Err(LeaseError::Decommissioned);
            }
            Err(_) => return Ok(None),
        };
        // Checked at start-up only, so that one misconfigured directory node stops no running relay.
        let local_ms = self.0.directory.get_federation().delivery_window_ms;
        if local_ms != renewal.delivery_window_ms && !self.0.clock.has_held_lease() {
            return Err(LeaseError::DeliveryWindow {
                local_ms,
                directory_ms: renewal.delivery_window_ms,
            });
        }
        self.0.clock.set_directory_time(uptime_ms, renewal.time);
        Ok(Some((uptime_ms, renewal)))
    }

    fn extend_lease(&self, request_uptime_ms: u64, lease_ms: Option<u64>) {
        if let Some(lease_ms) = lease_ms {
            self.0.clock.extend_lease(request_uptime_ms, lease_ms);
            self.0.extended.notify_waiters();
        }
    }

    /// Logs the start and the end of an outage, not each attempt.
    fn record_renewal_error(&self, error: Option<&DirectoryError>) {
        let previous_error =
            std::mem::replace(&mut *self.0.last_error.lock(), error.map(ToString::to_string));
        match (previous_error, error) {
            (None, Some(error)) => tracing::warn!(%error, "cannot renew the lease; retrying"),
            (Some(_), None) => tracing::info!("the directory answers lease renewals again"),
            _ => {}
        }
    }
}

/// After a power loss the directory needs 2.5 s to notice that the previous process has ended.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(5);
