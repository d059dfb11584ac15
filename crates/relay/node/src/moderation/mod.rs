//! What an operator does about abuse and deletion. See `docs/moderation.md`.
//!
//! Each decision is one stored row. The partitions get all of them as part of their settings, so a
//! message reads none.

mod activity;
mod decisions;
mod reports;
mod retention;
mod routes;

use std::sync::Arc;

use arc_swap::ArcSwap;
use bytes::Bytes;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use vireo_core::{AdminQuery, AdminResponse, Restriction, Restrictions, get_partition_index};
use vireo_protocol::{AccountId, ApiError, ErrorCode, RelayId};
use vireo_state::{Key, ScanLimit, decode_row};
use vireo_storage::{CommitQueue, Urgency, Writer};

use self::activity::Activity;
pub(crate) use self::activity::Sent;
pub use self::activity::{SenderLimits, SenderSummary};
use self::decisions::Decisions;
pub use self::decisions::{Decision, Rule};
use self::reports::Reports;
pub use self::reports::StoredReport;
pub(crate) use self::routes::build_routes;
pub use self::routes::{DecisionRequest, ReportQuery, SenderOrder, SenderQuery};
use crate::{Leader, Relay};

/// The state of one term.
pub(crate) struct Moderation {
    /// Held until a change applies in every partition, so that they all end with the last one.
    decisions: tokio::sync::Mutex<Decisions>,
    restrictions: ArcSwap<Restrictions>,
    reports: Mutex<Reports>,
    /// One for each partition.
    pub activity: Vec<Mutex<Activity>>,
    settings_changed: Notify,
}

impl Moderation {
    pub fn load(relay: &Relay, commit_queue: &CommitQueue) -> Self {
        let decisions = Decisions::load(commit_queue.create_writer());
        let limits = Arc::new(decisions.collect_limits(&relay.settings.get_config().rate_limits));
        Self {
            restrictions: ArcSwap::from_pointee(decisions.collect_restrictions()),
            decisions: decisions.into(),
            reports: Reports::load(commit_queue.create_writer()).into(),
            activity: (0..relay.partition_count).map(|_| Activity::new(&limits).into()).collect(),
            settings_changed: Notify::new(),
        }
    }

    pub fn get_restrictions(&self) -> Arc<Restrictions> {
        self.restrictions.load_full()
    }
}

impl Leader {
    pub(crate) fn create_core_config(&self) -> vireo_core::Config {
        let restrictions = self.moderation.get_restrictions();
        vireo_core::Config { restrictions, ..self.relay.create_core_config() }
    }

    /// Returns whether `admin block` or `peers.blocklist` names `relay`.
    pub(crate) fn is_relay_blocked(&self, relay: RelayId) -> bool {
        self.relay.settings.blocklist.contains(&relay)
            || self.moderation.restrictions.load().contains(Restriction::RelayBlocked(relay))
    }

    /// Returns each relay for which [`Self::is_relay_blocked`] is true, in order.
    pub(crate) fn list_blocked_relays(&self) -> Vec<RelayId> {
        let mut relays = self.relay.settings.get_config().peers.blocklist.clone();
        for restriction in self.moderation.get_restrictions().iter() {
            if let Restriction::RelayBlocked(relay) = restriction {
                relays.push(relay);
            }
        }
        relays.sort_unstable();
        relays
    }

    /// Applies the current configuration to the links and the partitions.
    pub(crate) async fn apply_settings(self: &Arc<Self>) -> Result<(), ApiError> {
        for &relay in &self.relay.settings.get_config().peers.blocklist {
            if self.relay.descriptors.contains_relay(relay) && relay != self.relay.id {
                self.links.get_peer(relay).close_as_blocklisted();
            }
        }
        self.moderation.settings_changed.notify_one();
        self.change_decisions(|_| Ok(())).await
    }

    /// Returns once the result of `change` is durable, and applies to every later input. That
    /// continues if the caller is dropped.
    async fn change_decisions<T: Send + 'static>(
        self: &Arc<Self>,
        change: impl FnOnce(&mut Decisions) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (leader, (sender, result)) = (self.clone(), tokio::sync::oneshot::channel());
        self.spawn_task(async move {
            let mut decisions = leader.moderation.decisions.lock().await;
            let apply_change = async {
                let value = change(&mut decisions)?;
                leader.apply_decisions(&mut decisions).await.map(|()| value)
            };
            // The operator may have disconnected.
            let _ = sender.send(apply_change.await);
        });
        result.await.map_err(|_| crate::relay::create_not_leader_error())?
    }

    async fn apply_decisions(&self, decisions: &mut Decisions) -> Result<(), ApiError> {
        let moderation = &self.moderation;
        moderation.restrictions.store(Arc::new(decisions.collect_restrictions()));
        let limits =
            Arc::new(decisions.collect_limits(&self.relay.settings.get_config().rate_limits));
        moderation.activity.iter().for_each(|activity| activity.lock().set_limits(&limits));
        self.write_export_settings(&mut decisions.writer);
        wait_for_commit(decisions.writer.commit(Urgency::Immediate)).await?;
        let query = AdminQuery::Configure(Box::new(self.create_core_config()));
        let configure = |index| self.query_partition(index, query.clone());
        try_join_all((0..self.partition_count()).map(configure)).await.map(drop)
    }

    async fn query_account(
        &self,
        account: AccountId,
        query: AdminQuery,
    ) -> Result<AdminResponse, ApiError> {
        self.query_partition(get_partition_index(account, self.partition_count()), query).await
    }
}

/// Returns the values under `prefix`, and logs those that are unreadable.
fn load_rows<T: DeserializeOwned>(writer: &mut Writer, prefix: Key<T>, name: &str) -> Vec<T> {
    let limit = ScanLimit::from_row_count(usize::MAX);
    let page = prefix.scan(writer, &[], limit).unwrap_or_else(|error| {
        tracing::error!(%error, "skipping the unreadable rows of the {name}");
        prefix.scan_readable(writer, &[], limit)
    });
    let decode = |(key, value): &(Bytes, Bytes)| {
        let log = |error: &_| tracing::error!(%error, ?key, "skipping a row of the {name}");
        decode_row(value).inspect_err(log).ok()
    };
    page.rows.iter().filter_map(decode).collect()
}

async fn wait_for_commit(ticket: vireo_storage::Ticket) -> Result<(), ApiError> {
    ticket.await.map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))
}
