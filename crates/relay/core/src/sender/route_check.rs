//! The check of a peer's queue for recipients that have left, while its link has no credit.
//!
//! Otherwise only a flow's turn compares its destination with the route, and a turn needs credit.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::RelayId;
use vireo_state::ReadError;

use super::backlog::{MAX_PAGE_FLOWS, read_queue_page};
use super::outbox::Outbox;
use super::scheduler::Scheduler;
use crate::store::OutboxId;
use crate::transaction::Transaction;
use crate::{Result, TrafficClass};

/// The progress of the check of one peer's queue.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct RouteCheck {
    /// When the next page is read, unless the link has credit before then.
    due_at: Option<Duration>,
    /// The last queue row that was checked; empty at the start of a pass.
    cursor: Bytes,
}

impl Scheduler {
    /// Returns whether the link to `peer` has credit, and schedules a check while it has none.
    pub(super) fn check_credit(
        &mut self,
        transaction: &mut Transaction<'_>,
        peer: RelayId,
        class: TrafficClass,
    ) -> bool {
        let has_credit = transaction.host.has_credit(peer, class);
        let check = self.get_route_check(peer);
        let due_at = check.due_at.unwrap_or(transaction.runtime.uptime + PAGE_INTERVAL);
        check.due_at = (!has_credit).then_some(due_at);
        has_credit
    }

    /// Checks one page for the peer that has waited longest, which bounds the lookups of a tick.
    pub(super) fn check_routes(&mut self, transaction: &mut Transaction<'_>) {
        let uptime = transaction.runtime.uptime;
        let due_times =
            self.peers.iter().filter_map(|(peer, queue)| Some((queue.route_check.due_at?, *peer)));
        let Some((_, peer)) = due_times.min().filter(|(due_at, _)| *due_at <= uptime) else {
            return;
        };
        let after = self.get_route_check(peer).cursor.clone();
        let page = transaction.run_atomically(|transaction| {
            read_queue_page(transaction, peer, &after, MAX_PAGE_FLOWS)
        });
        let mut is_incomplete = page == Err(ReadError::NotCached);
        let (ids, cursor) = page.unwrap_or_default();
        for id in ids {
            let result =
                transaction.run_atomically(|transaction| self.follow_route(transaction, id, peer));
            is_incomplete |= matches!(result, Ok(true) | Err(ReadError::NotCached));
        }
        *self.get_route_check(peer) = if is_incomplete {
            RouteCheck { due_at: Some(uptime), cursor: after }
        } else {
            RouteCheck { due_at: None, cursor: cursor.unwrap_or_default() }
        };
    }

    /// Returns whether the flow had a newer route. Its redirect can take several steps.
    fn follow_route(
        &mut self,
        transaction: &mut Transaction<'_>,
        id: OutboxId,
        peer: RelayId,
    ) -> Result<bool> {
        let Some(route) = transaction.host.get_route(id.flow.recipient) else {
            transaction.refresh_route(id.flow.recipient);
            return Ok(false);
        };
        if route.home == peer || !transaction.runtime.has_lease {
            return Ok(false);
        }
        let hosting = transaction.find_active_hosting(id.flow.sender)?;
        let Some(hosting) = hosting.filter(|hosting| hosting.storage == id.storage) else {
            return Ok(false);
        };
        transaction.with_account(hosting, |account| {
            let mut outbox = Outbox::open(account, id.flow)?;
            let is_redirected = self.redirect_flow(&mut outbox, route)?;
            if is_redirected {
                self.load_flow(id, outbox.flow.peer(), TrafficClass::Backlog, true);
            }
            Ok(is_redirected)
        })
    }

    fn get_route_check(&mut self, peer: RelayId) -> &mut RouteCheck {
        &mut self.peers.entry(peer).or_default().route_check
    }
}

const PAGE_INTERVAL: Duration = Duration::from_secs(1);
