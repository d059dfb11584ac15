//! Users' reports of senders, at the homes of both.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_core::AdminQuery;
use vireo_protocol::limits::MAX_REASON_BYTES;
use vireo_protocol::node_query::NodeQuery;
use vireo_protocol::{AccountId, ApiError, ErrorCode, RelayId, Report, Timestamp};
use vireo_state::{Key, prefixes};
use vireo_storage::{Ticket, Urgency, Writer};

use super::{load_rows, wait_for_commit};
use crate::Leader;

/// The last report of one account about another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredReport {
    /// The reported account.
    pub sender: AccountId,
    /// The recipient of one of its messages.
    pub reporter: AccountId,
    /// The relay that has taken the report, and vouches for it.
    pub reporter_home: RelayId,
    /// The reporter's text.
    pub reason: String,
    /// When it arrived here.
    pub created_at: Timestamp,
}

pub(super) struct Reports {
    /// By sender and reporter.
    by_pair: BTreeMap<(AccountId, AccountId), StoredReport>,
    writer: Writer,
}

impl Reports {
    pub fn load(mut writer: Writer) -> Self {
        let reports = load_rows(&mut writer, REPORTS, "reports").into_iter();
        let by_pair = reports.map(|report| ((report.sender, report.reporter), report)).collect();
        Self { by_pair, writer }
    }

    pub fn iter(&self) -> impl Iterator<Item = &StoredReport> {
        self.by_pair.values()
    }

    /// Deletes the reports whose retention has ended at `now`.
    pub fn remove_old_reports(&mut self, now: Timestamp) {
        let count = self.by_pair.len();
        self.remove_reports(|report| report.created_at + RETENTION <= now);
        if self.by_pair.len() < count {
            self.writer.commit_with(Urgency::Lazy, drop);
        }
    }

    fn insert_report(&mut self, report: StoredReport) -> Ticket {
        if self.by_pair.len() >= MAX_REPORT_COUNT {
            let mut times = Vec::from_iter(self.iter().map(|report| report.created_at));
            let cutoff = *times.select_nth_unstable(MAX_REPORT_COUNT / 16).1;
            self.remove_reports(|report| report.created_at <= cutoff);
        }
        build_row_key(&report).write(&mut self.writer, &report);
        self.by_pair.insert((report.sender, report.reporter), report);
        self.writer.commit(Urgency::Immediate)
    }

    fn remove_reports(&mut self, is_removed: impl Fn(&StoredReport) -> bool) {
        for (_, report) in self.by_pair.extract_if(.., |_, report| is_removed(report)) {
            build_row_key(&report).delete(&mut self.writer);
        }
    }
}

impl Leader {
    /// Stores the report of a hosted account, and passes it to the sender's home if that answers.
    pub(crate) async fn report_sender(
        self: &Arc<Self>,
        reporter: AccountId,
        report: Report,
    ) -> Result<(), ApiError> {
        let sender = report.sender;
        if sender == reporter {
            return Err(ApiError::new(
                ErrorCode::InvalidRequest,
                "an account cannot report itself",
            ));
        }
        let check = AdminQuery::CheckReceived { recipient: reporter, sender };
        self.query_account(reporter, check).await?;
        self.store_report(self.relay.id, reporter, report.clone()).await?;
        if let Ok(route) = self.resolve_route(sender).await
            && route.home != self.relay.id
            && !self.relay.settings.blocklist.contains(&route.home)
        {
            let query = NodeQuery::StoreReport { reporter, report };
            self.relay.query_peer(route.home, query, FORWARD_TIMEOUT).await;
        }
        Ok(())
    }

    /// Stores a report about a hosted account, if that has sent to `reporter` at `peer`.
    pub(crate) async fn store_forwarded_report(
        &self,
        peer: RelayId,
        reporter: AccountId,
        report: Report,
    ) -> Result<(), ApiError> {
        if self.is_relay_blocked(peer) || !self.relay.descriptors.contains_relay(peer) {
            return Err(ApiError::new(
                ErrorCode::NotAdmitted,
                format!("{peer} is blocked or unknown"),
            ));
        }
        let check =
            AdminQuery::CheckSent { sender: report.sender, recipient: reporter, home: peer };
        self.query_account(report.sender, check).await?;
        self.store_report(peer, reporter, report).await
    }

    async fn store_report(
        &self,
        reporter_home: RelayId,
        reporter: AccountId,
        Report { sender, reason }: Report,
    ) -> Result<(), ApiError> {
        ApiError::check_limit("reason length", reason.len(), MAX_REASON_BYTES)?;
        let created_at = crate::api::Backend::get_time(&*self.relay)?;
        let report = StoredReport { sender, reporter, reporter_home, reason, created_at };
        let ticket = self.moderation.reports.lock().insert_report(report);
        wait_for_commit(ticket).await
    }
}

fn build_row_key(report: &StoredReport) -> Key<StoredReport> {
    REPORTS.join(&report.sender.0).join(&report.reporter.0)
}

const REPORTS: Key<StoredReport> = Key::new(prefixes::relay::ABUSE_REPORTS);
const RETENTION: Duration = Duration::from_hours(30 * 24);
/// At most 14 MB of memory. A further one displaces the oldest sixteenth.
const MAX_REPORT_COUNT: usize = 20_000;
const FORWARD_TIMEOUT: Duration = Duration::from_secs(3);
