//! The checks that depend on time: P5's delay, and progress once faults have stopped.

use std::time::Duration;

use vireo_core::{AccountState, AdminQuery, AdminResponse, Input, Output};
use vireo_protocol::MessageKey;
use vireo_state::Keyspace;

use super::faults::FaultKind;
use super::{Event, Simulation};
use crate::Violation;
use crate::checker::{CheckResult, ensure};
use crate::fixtures::{START_TIME, create_account_id, get_relay_index};

impl Simulation {
    /// In a run without faults, a message is resolved within 60 s however its accounts move.
    pub(super) fn check_delay(&self, key: MessageKey) -> CheckResult {
        let delay = (START_TIME + self.time).duration_since(key.timestamp());
        let has_faults = !self.profile.fault_duration.is_zero();
        ensure!(
            has_faults || delay <= MAX_MOVE_DELAY,
            LosslessMove,
            "{key} was resolved after {delay:?}"
        );
        Ok(())
    }

    /// Returns true, after a final audit, once the federation is quiescent.
    pub(super) fn check_liveness(&mut self) -> Result<bool, Violation> {
        let result = self.check_accounts_settled().and_then(|()| self.check_state_collected());
        if result.is_err() && self.time < self.profile.load_duration + LIVENESS_TIMEOUT {
            self.schedule_event(Duration::from_secs(5), Event::CheckLiveness);
            return Ok(false);
        }
        result?;
        for index in 0..self.profile.account_count {
            let route = self
                .registers
                .get_route(create_account_id(index))
                .expect("a settled account is registered");
            self.checkers.audit_home(
                &mut self.relays[get_relay_index(route.home)].node,
                route,
                &self.registers,
            )?;
        }
        Ok(true)
    }

    fn check_accounts_settled(&mut self) -> CheckResult {
        let request = self
            .clients
            .outstanding_ids
            .first()
            .map(|request_id| self.clients.get_request(*request_id));
        ensure!(request.is_none(), Liveness, "no definite result for {request:?}");
        for account in (0..self.profile.account_count).map(create_account_id) {
            let route = self.registers.get_route(account);
            let Some(route) = route.filter(|route| self.is_running(get_relay_index(route.home)))
            else {
                return Err(Violation {
                    property: crate::Property::Liveness,
                    detail: format!("{account} has no running home"),
                });
            };
            let relay = &mut self.relays[get_relay_index(route.home)];
            let is_idle = relay.node.runtime.has_lease && relay.batch.effects.is_empty();
            ensure!(
                is_idle && relay.node.get_served_route(account) == Some(route),
                Liveness,
                "{route:?} is not served"
            );
            for (flow, key) in self.checkers.submits.list_saved_messages(route) {
                ensure!(
                    self.checkers.outcomes.is_resolved(flow, key),
                    Liveness,
                    "{key} of {flow:?} is unresolved"
                );
            }
        }
        Ok(())
    }

    /// Checks that no move is in progress, and that no queue or deduplication state is left.
    fn check_state_collected(&mut self) -> CheckResult {
        let is_recovered = self.route_history.iter().any(|route| route.incarnation > 1);
        for index in 0..self.relays.len() {
            if self.has_fault(FaultKind::Destroy, index) {
                continue;
            }
            let is_draining = self.is_draining(index);
            let node = &mut self.relays[index].node;
            let mut hosted_count = 0;
            for summary in (0..self.profile.account_count)
                .filter_map(|index| node.summarize_account(create_account_id(index)))
            {
                let is_stable =
                    matches!(summary.state, AccountState::Active | AccountState::Departed);
                let is_empty = summary.progress.is_none() && summary.flow_record_count == 0;
                ensure!(is_stable && is_empty, Liveness, "relay {index} still has {summary:?}");
                ensure!(
                    summary.erased_at.is_none()
                        || (summary.timeline_bytes == 0 && !summary.is_erasing),
                    Liveness,
                    "relay {index} has not erased {summary:?}"
                );
                ensure!(
                    !is_draining || summary.standby_preferences.is_none(),
                    Liveness,
                    "relay {index} has not drained {summary:?}"
                );
                hosted_count += u64::from(summary.state == AccountState::Active);
            }
            let mut account_count = 0;
            for output in
                node.run_query(&Input::Admin { request_id: 0, query: AdminQuery::GetStatistics })
            {
                let Output::AdminReply {
                    result: Ok(AdminResponse::Statistics(statistics)), ..
                } = output
                else {
                    continue;
                };
                let is_empty =
                    statistics.pending_message_count == 0 && statistics.loaded_flow_count == 0;
                ensure!(is_empty, Liveness, "relay {index} still has {statistics:?}");
                account_count += statistics.account_count;
            }
            ensure!(
                account_count == hosted_count,
                Liveness,
                "relay {index} counts {account_count} of {hosted_count} accounts"
            );
            // An archive keeps its rows. Otherwise only each account's `Trim` timer may remain.
            let [key_count, queue_count] = [Keyspace::MessageKeys, Keyspace::Queues]
                .map(|keyspace| node.disk.rows(keyspace).len() as u64);
            let is_collected = key_count == 0 && queue_count <= hosted_count;
            ensure!(
                is_recovered || is_collected,
                Liveness,
                "relay {index} keeps {key_count} keys and {queue_count} queue rows"
            );
        }
        Ok(())
    }
}

const MAX_MOVE_DELAY: Duration = Duration::from_secs(60);
/// Covers timers that were set by a clock 5 minutes ahead, and quotas that free one window at a time.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(1800);
