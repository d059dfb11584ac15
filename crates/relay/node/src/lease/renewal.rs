//! Renews the lease at the directory, once a second.

use tokio::time::sleep;
use vireo_directory_client::DirectoryError;
use vireo_lease::{LeaseError, LeaseGrant, RenewalAction, RenewalRequest};
use vireo_protocol::directory::{ExtendLease, ListRepairExports, Renewal, ReportRollback};
use vireo_protocol::{ErrorCode, Receipt, Route, Signed};

use super::{Lease, RENEWAL_INTERVAL, Shared};

impl Lease {
    /// Sends a renewal with each receipt.
    pub(super) async fn renew_as_leader<F: Future<Output = bool>>(
        &self,
        record_claims: &impl Fn(Vec<Signed<Route>>) -> F,
    ) -> Result<(), LeaseError> {
        let mut receipts = self.0.receipt.subscribe();
        receipts.mark_changed();
        self.0.holder.write().start_term();
        // An earlier term or process may have learned of decisions that no stored receipt covers.
        let mut has_all_receipts = false;
        while receipts.changed().await.is_ok() {
            let Some(receipt) = *receipts.borrow_and_update() else { continue };
            let request = self.0.holder.read().create_request(receipt, &self.0.host);
            let mut action = self.request_renewal(request).await?;
            match self.get_last_error() {
                None => has_all_receipts = true,
                Some(error) if error.is_unconfirmed() => {
                    action = self.request_extension(has_all_receipts).await?;
                    self.request_repair_exports().await;
                    receipts.mark_unchanged();
                }
                Some(_) => {}
            }
            match action {
                RenewalAction::Wait => {}
                RenewalAction::RenewNow => receipts.mark_changed(),
                RenewalAction::ConfirmRollback(evidence) => self.add_evidence(evidence),
                RenewalAction::Accept { claims, grant } => {
                    // A claim to an unreadable account is in this process's memory only.
                    self.set_resumable(claims.is_empty() && grant.is_some());
                    if claims.is_empty() || record_claims(claims).await {
                        self.extend_lease(grant);
                        self.save_lease();
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) async fn renew_as_follower(&self) -> Result<(), LeaseError> {
        loop {
            let status = self.0.replica.subscribe_status().borrow().clone();
            // The first lease depends on `status.term`, which is current once it names a leader.
            if status.is_ready && (status.leader.is_some() || self.0.clock.has_held_lease()) {
                self.load_stored_state()?;
                self.clear_refuted_evidence()?;
                let request =
                    self.0.holder.read().create_follower_request(status.term, &self.0.host);
                if let RenewalAction::Accept { grant, .. } = self.request_renewal(request).await? {
                    self.extend_lease(grant);
                }
            }
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    fn clear_refuted_evidence(&self) -> Result<(), LeaseError> {
        let Shared { host, replica, holder, pending_evidence, .. } = &*self.0;
        let Some(evidence) = *pending_evidence.borrow() else { return Ok(()) };
        let (receipt, mut reader) = (host.sign_receipt(evidence), replica.database().reader());
        if !holder.read().is_rollback_evidence(&receipt, &mut reader, host)? {
            self.clear_pending_evidence();
        }
        Ok(())
    }

    /// Withdraws this store's forked boots at the directory, so that the newest data can start.
    /// Succeeds only if `evidence` is itself withdrawn, and so shows no rollback.
    pub(super) async fn report_rollback(&self, evidence: Receipt) -> Result<(), LeaseError> {
        let Shared { replica, holder, .. } = &*self.0;
        // The first report only fetches the earlier withdrawals.
        if self.withdraw_boots(evidence, Vec::new()).await
            && holder.read().check_evidence(evidence).is_err()
        {
            let boot_ids =
                holder.read().list_forked_boots(&mut replica.database().reader(), evidence)?;
            self.withdraw_boots(evidence, boot_ids).await;
        }
        holder.read().check_evidence(evidence)
    }

    /// Returns whether the directory has answered.
    async fn withdraw_boots(&self, evidence: Receipt, forked_boot_ids: Vec<u64>) -> bool {
        let Shared { host, directory, holder, .. } = &*self.0;
        let report = ReportRollback { evidence: host.sign_receipt(evidence), forked_boot_ids };
        let result = directory.report_rollback(report).await.inspect_err(|error| {
            tracing::warn!(
                %error,
                "cannot report the rollback; if the newest data is refused too, start this copy again first"
            );
        });
        result.map(|boot_ids| holder.write().handle_withdrawn_boots(boot_ids)).is_ok()
    }

    /// Makes the checks of [`ExtendLease`] in their order, and sends it.
    async fn request_extension(&self, has_all_receipts: bool) -> Result<RenewalAction, LeaseError> {
        let Shared { host, directory, holder, .. } = &*self.0;
        let term_id = directory.get_receipt().map(|receipt| receipt.term_id);
        let receipt = self.commit_receipt().await.filter(|_| self.is_valid());
        let Some((term_id, receipt)) = term_id.zip(receipt) else { return Ok(RenewalAction::Wait) };
        let request = holder.read().create_request(receipt, host);
        let update = request.update.expect("a leader's request has a receipt");
        match directory.execute_request(ExtendLease { term_id, update, has_all_receipts }).await {
            Ok(Some(renewal)) => self.handle_renewal(request, renewal),
            // A directory of release ae6e30d does not know the request.
            Ok(None) | Err(_) => Ok(RenewalAction::Wait),
        }
    }

    /// Adds the exports of a repair, which refuses the renewals that would list them. The others continue,
    /// because they record where the accounts went.
    async fn request_repair_exports(&self) {
        let Shared { directory, takeovers, .. } = &*self.0;
        if directory.get_receipt().is_none_or(|receipt| receipt.get_generation() == 0) {
            return;
        }
        // A directory of release ae6e30d does not know the request.
        for id in directory.execute_request(ListRepairExports).await.unwrap_or_default() {
            takeovers.send_modify(|notice| {
                notice.exports.retain(|export| export.relay != id.relay);
                notice.exports.push(id);
            });
        }
    }

    fn handle_renewal(
        &self,
        request: RenewalRequest,
        renewal: Renewal,
    ) -> Result<RenewalAction, LeaseError> {
        let Shared { host, replica, holder, clock, .. } = &*self.0;
        // A follower might never reach the newest receipt of a leader on its machine.
        if request.update.is_some() {
            self.load_local_receipts();
        }
        holder.write().handle_renewal(
            request,
            renewal,
            &mut replica.database().reader(),
            clock,
            host,
        )
    }

    async fn request_renewal(&self, request: RenewalRequest) -> Result<RenewalAction, LeaseError> {
        let result = self.0.directory.renew_lease(request.update).await;
        self.record_renewal_error(result.as_ref().err());
        match result {
            Ok(renewal) => {
                self.0.descriptor_version.send_replace(renewal.descriptor_version);
                self.0.takeovers.send_replace(renewal.takeovers.clone());
                self.handle_renewal(request, renewal)
            }
            Err(DirectoryError::Refused(error)) if error.code == ErrorCode::Unauthorized => {
                Err(LeaseError::Decommissioned)
            }
            Err(_) => Ok(RenewalAction::Wait),
        }
    }

    fn extend_lease(&self, grant: Option<LeaseGrant>) {
        if let Some(grant) = grant {
            self.0.clock.extend_lease(grant);
            self.0.extended.notify_waiters();
        }
    }

    /// Logs the start and the end of an outage, not each attempt.
    fn record_renewal_error(&self, error: Option<&DirectoryError>) {
        let previous_error = std::mem::replace(&mut *self.0.last_error.lock(), error.cloned());
        match (previous_error, error) {
            (None, Some(error)) => tracing::warn!(%error, "cannot renew the lease; retrying"),
            (Some(_), None) => tracing::info!("the directory answers lease renewals again"),
            _ => {}
        }
    }
}
