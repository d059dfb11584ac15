//! Keeps a node from deciding until it knows that the nodes have not all started from old copies.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use vireo_directory_core::{
    Caller, HistoryCheck, RELAY_CONTACT_TIMEOUT, read_confirmed_term, read_repair,
};
use vireo_protocol::directory::{ConfirmHistory, ListMissingWitnesses, RepairStage};
use vireo_protocol::{ApiError, RelayId};
use vireo_storage::Urgency::{Immediate, Lazy};

use crate::service::{Service, create_unavailable_error};

/// Whether the group's history is known to be complete, or under repair.
#[derive(Default)]
pub(crate) enum HistoryStatus {
    #[default]
    Unknown,
    /// This node has caught up in the given Raft term, which a running leader held. If all nodes had
    /// started again, that term was above every stored one.
    Following(u64),
    /// This node has been elected at the given time.
    Checking(HistoryCheck, Instant),
    /// Final for this process, because Raft loses nothing while a node runs.
    Confirmed,
}

impl Service {
    pub fn begin_history_check(&self, check: HistoryCheck) {
        let mut status = self.history_status.lock();
        if !matches!(*status, HistoryStatus::Confirmed) {
            *status = HistoryStatus::Checking(check, Instant::now());
        }
    }

    /// See [`HistoryCheck::record_request`].
    pub fn record_witness_request(&self, relay: RelayId, has_receipt: bool) {
        if let HistoryStatus::Checking(check, _) = &mut *self.history_status.lock() {
            check.record_request(relay, has_receipt);
        }
    }

    pub fn is_history_confirmed(&self) -> bool {
        let mut status = self.history_status.lock();
        let is_confirmed = match &*status {
            HistoryStatus::Unknown => false,
            &HistoryStatus::Following(term) => {
                self.read_applied(read_confirmed_term).is_ok_and(|stored| stored >= Some(term))
            }
            HistoryStatus::Checking(check, start_time) => check.is_complete(start_time.elapsed()),
            HistoryStatus::Confirmed => true,
        };
        if is_confirmed {
            *status = HistoryStatus::Confirmed;
        }
        is_confirmed
    }

    /// Fails once the running relays have had time to present their receipts, and are too few.
    pub async fn wait_for_history_check(&self) -> Result<(), ApiError> {
        loop {
            let has_waited = match &*self.history_status.lock() {
                HistoryStatus::Checking(_, time) => time.elapsed() >= RELAY_CONTACT_TIMEOUT,
                _ => true,
            };
            if self.is_history_confirmed() || self.confirm_if_repairing() {
                return Ok(());
            } else if has_waited {
                return Err(create_unavailable_error(MISSING_WITNESSES_DETAIL));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Shares the confirmation among the nodes, and updates the witnesses while this node leads.
    pub async fn monitor_history(&self) -> Infallible {
        // An error means that the replica has stopped, and this node with it.
        let _ = self.replica.subscribe_status().wait_for(|status| status.is_ready).await;
        let term = self.get_raft_term();
        if let status @ HistoryStatus::Unknown = &mut *self.history_status.lock() {
            *status = HistoryStatus::Following(term);
        }
        let update_witnesses = async {
            loop {
                sleep(WITNESS_UPDATE_INTERVAL).await;
                if !self.are_decisions_suspended() {
                    // It fails if the term has just ended.
                    let _ = self
                        .run_on_leader(Lazy, |transaction| transaction.update_witnesses())
                        .await;
                }
            }
        };
        let share_confirmation = async {
            loop {
                sleep(MONITOR_INTERVAL).await;
                self.share_confirmation().await;
                let is_waiting =
                    self.get_leader().is_ok() && self.wait_for_history_check().await.is_err();
                if self.metrics.awaiting_relays.set(is_waiting.into()) == 0 && is_waiting {
                    tracing::error!("{MISSING_WITNESSES_DETAIL}");
                }
            }
        };
        tokio::select! {
            never = update_witnesses => never,
            never = share_confirmation => never,
        }
    }

    pub async fn list_missing_witnesses(
        &self,
        caller: Caller,
        _: ListMissingWitnesses,
    ) -> Result<Vec<RelayId>, ApiError> {
        self.authorize_administrator(caller)?;
        self.get_leader()?;
        let result = self.wait_for_history_check().await;
        match &*self.history_status.lock() {
            HistoryStatus::Checking(check, _) => Ok(check.list_missing_witnesses()),
            _ => result.map(|()| Vec::new()),
        }
    }

    pub async fn confirm_history(&self, caller: Caller, _: ConfirmHistory) -> Result<(), ApiError> {
        self.authorize_administrator(caller)?;
        self.run_audited(caller, "confirm-current", String::new(), |_| Ok(())).await?;
        *self.history_status.lock() = HistoryStatus::Confirmed;
        Ok(())
    }

    pub fn get_raft_term(&self) -> u64 {
        self.replica.subscribe_status().borrow().term
    }

    async fn share_confirmation(&self) {
        let term = self.get_raft_term();
        if self.read_applied(read_confirmed_term) == Ok(Some(term)) {
            *self.history_status.lock() = HistoryStatus::Confirmed;
        } else if self.is_history_confirmed() {
            // It fails on a follower.
            let _ = self
                .run_on_leader(Immediate, move |transaction| {
                    transaction.confirm_term(term);
                    Ok(())
                })
                .await;
        }
    }

    /// A repair in its first stage will wait for every relay, which replaces the check.
    fn confirm_if_repairing(&self) -> bool {
        let report = self.read_applied(read_repair).unwrap_or_default();
        let is_repairing = report.is_some_and(|report| report.stage == RepairStage::Snapshots);
        if is_repairing {
            *self.history_status.lock() = HistoryStatus::Confirmed;
        }
        is_repairing
    }
}

/// Why a directory whose nodes have all started again decides nothing.
pub const MISSING_WITNESSES_DETAIL: &str = "all nodes of the directory have restarted, and until a \
    majority of the relays has shown that its data is current, it only extends leases and decides \
    moves between running relays; its operator can run `vireo directory repair`";
const MONITOR_INTERVAL: Duration = Duration::from_millis(100);
const WITNESS_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
