//! Runs administrative decisions together with their entries in the audit log.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;
use vireo_directory_core::{
    Caller, RequestError, Transaction, read_audit_log, read_audit_sequence,
};
use vireo_protocol::ApiError;
use vireo_protocol::directory::{AuditEntry, ReadAuditLog};
use vireo_storage::Urgency::{Immediate, Lazy};

use crate::service::Service;

impl Service {
    /// Commits the writes of `decide` and the entry atomically, or neither.
    pub async fn run_audited<T: Send + 'static>(
        &self,
        caller: Caller,
        action: &'static str,
        subject: String,
        decide: impl FnOnce(&mut Transaction) -> Result<T, RequestError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let origin = self.connections.get_address(caller.connection);
        self.run_on_leader(Immediate, move |transaction| {
            let result = decide(transaction)?;
            transaction.append_audit_entry(origin, action, subject)?;
            Ok(result)
        })
        .await
    }

    pub async fn read_audit_log(
        &self,
        caller: Caller,
        request: ReadAuditLog,
    ) -> Result<Vec<AuditEntry>, ApiError> {
        self.authorize_administrator(caller)?;
        self.confirm_leadership().await?;
        self.read_applied(|reader| read_audit_log(reader, request.after))
    }

    /// Copies each new entry to this node's own log, which no other operator and no restore can
    /// change. While the node leads, it also records the changes of the membership.
    pub async fn monitor_audit_log(&self) -> Infallible {
        let mut sequence = self.read_applied(read_audit_sequence).unwrap_or(0);
        let mut audited = None;
        loop {
            sleep(MONITOR_INTERVAL).await;
            let entries = self.read_applied(|reader| read_audit_log(reader, sequence));
            for AuditEntry { sequence: number, origin, action, subject, .. } in
                entries.unwrap_or_default()
            {
                tracing::warn!(number, origin, action, subject, "administrative decision");
                sequence = number;
            }
            let Ok(status) = self.get_status() else { continue };
            let addresses =
                BTreeSet::from_iter(status.members.into_iter().map(|member| member.address));
            let current = Some((status.term, addresses.clone()));
            let audit =
                move |transaction: &mut Transaction| Ok(transaction.audit_nodes(addresses)?);
            // It fails on a follower.
            if audited != current && self.run_on_leader(Lazy, audit).await.is_ok() {
                audited = current;
            }
        }
    }
}

const MONITOR_INTERVAL: Duration = Duration::from_millis(250);
