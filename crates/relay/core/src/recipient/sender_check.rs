//! The check that a flow request comes from the sender's current home.
//!
//! The request's route proves only that the peer is or was the home. A former home could deliver a
//! later message first, after which the earlier ones would be answered `Delivered` and never appended.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vireo_protocol::{AccountId, FlowId, FlowOperation, FlowRequest, RelayId, RouteRank, Verdict};
use vireo_state::ReadError;

use super::{ReplyAddress, decide_request};
use crate::lookup::Purpose;
use crate::transaction::Transaction;
use crate::{LookupResult, Result, Rule};

/// What this relay knows about the rank of a sender's current route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum SenderRank {
    /// The directory has not been asked.
    #[default]
    Unconfirmed,
    /// The directory reported this rank, and the change feed has reported no higher one.
    Confirmed(RouteRank),
    /// The lookup that the request waited for has failed.
    Unavailable,
}

/// The flow requests that wait for a lookup of their sender.
///
/// They hold no link credit, so a slow directory delays no other flow of their peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct SenderChecks {
    senders: BTreeMap<AccountId, WaitingRequests>,
    /// The senders whose lookup has ended.
    ready_senders: VecDeque<AccountId>,
    /// The senders whose first request has missed the cache.
    parked_senders: VecDeque<AccountId>,
    byte_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct WaitingRequests {
    requests: VecDeque<(RelayId, Box<FlowRequest>)>,
    /// Includes the flow of each request.
    flows: BTreeSet<FlowId>,
    /// The result of the lookup, which the route cache may not have kept.
    rank: SenderRank,
}

impl SenderChecks {
    /// Decides `request`, or keeps it until its sender has been looked up.
    pub fn handle_flow_request(
        &mut self,
        transaction: &mut Transaction<'_>,
        peer: RelayId,
        request: &FlowRequest,
    ) -> Result {
        let sender = request.flow().sender;
        let waiting = self.senders.get(&sender);
        // A request that overtook one of its flow would be answered `OutOfOrder`.
        let is_flow_waiting =
            waiting.is_some_and(|waiting| waiting.flows.contains(&request.flow()));
        if !is_flow_waiting && decide_request(transaction, peer, request, SenderRank::Unconfirmed)?
        {
            return Ok(());
        }
        if self.byte_count >= MAX_WAITING_BYTES {
            transaction.record_rule(Rule::SenderDeferred);
            defer_request(transaction, peer, request);
            return Ok(());
        }
        if waiting.is_none() {
            transaction.record_rule(Rule::SenderLookedUp);
            transaction.start_lookup(sender, Purpose::CheckSender);
        }
        self.byte_count += get_memory_bytes(request);
        let waiting = self.senders.entry(sender).or_default();
        waiting.flows.insert(request.flow());
        waiting.requests.push_back((peer, Box::new(request.clone())));
        Ok(())
    }

    pub fn handle_lookup(&mut self, sender: AccountId, result: LookupResult) {
        let Some(waiting) = self.senders.get_mut(&sender) else { return };
        waiting.rank = match result {
            LookupResult::Found(route) => SenderRank::Confirmed(route.rank()),
            LookupResult::NotFound | LookupResult::Failed => SenderRank::Unavailable,
        };
        self.ready_senders.push_back(sender);
    }

    pub fn has_ready_requests(&self) -> bool {
        !self.ready_senders.is_empty()
    }

    pub fn resume_parked_work(&mut self) {
        self.ready_senders.append(&mut self.parked_senders);
    }

    /// Decides a bounded number of the requests whose lookup has ended.
    pub fn decide_ready_requests(&mut self, transaction: &mut Transaction<'_>) {
        for _ in 0..MAX_REQUESTS_PER_POLL {
            let Some(sender) = self.ready_senders.pop_front() else { return };
            let waiting = self.senders.get_mut(&sender).expect("a ready sender has requests");
            let (peer, ref request) = waiting.requests[0];
            match transaction.run_atomically(|transaction| {
                decide_request(transaction, peer, request, waiting.rank)
            }) {
                Ok(true) => {}
                Err(ReadError::NotCached) => {
                    self.parked_senders.push_back(sender);
                    continue;
                }
                Ok(false) | Err(ReadError::Damaged(_)) => defer_request(transaction, peer, request),
            }
            self.byte_count -= get_memory_bytes(request);
            waiting.requests.pop_front();
            if waiting.requests.is_empty() {
                self.senders.remove(&sender);
            } else {
                self.ready_senders.push_back(sender);
            }
        }
    }
}

/// Combines what the host knows about `sender` with the result of a lookup.
pub(super) fn get_sender_rank(
    transaction: &mut Transaction<'_>,
    peer: RelayId,
    sender: AccountId,
    lookup_rank: SenderRank,
) -> SenderRank {
    // This relay transmits only for its active accounts.
    let is_trusted = peer == transaction.config.relay;
    #[cfg(feature = "mutants")]
    let is_trusted = is_trusted || crate::Mutant::TrustUnconfirmedSender.is_enabled(transaction);
    match (transaction.host.get_confirmed_rank(sender), lookup_rank) {
        (Some(rank), SenderRank::Confirmed(other)) => SenderRank::Confirmed(rank.max(other)),
        (Some(rank), _) => SenderRank::Confirmed(rank),
        (None, _) if is_trusted => SenderRank::Confirmed(RouteRank::default()),
        (None, _) => lookup_rank,
    }
}

fn defer_request(transaction: &mut Transaction<'_>, peer: RelayId, request: &FlowRequest) {
    let address = ReplyAddress::new(peer, request);
    transaction.outputs.extend(address.map(|address| address.create_reply(Verdict::RetryLater)));
}

fn get_memory_bytes(request: &FlowRequest) -> usize {
    REQUEST_OVERHEAD_BYTES
        + match &request.operation {
            FlowOperation::Deliver { envelope, .. } => envelope.byte_count(),
            _ => 0,
        }
}

/// For each partition: 25,000 messages of 1 KiB per second at a lookup time of 300 ms. Further
/// requests are answered `RetryLater`.
const MAX_WAITING_BYTES: usize = 16 << 20;
/// A decoded request, its sender's entry and the lookup. So at most 16,384 lookups are pending.
const REQUEST_OVERHEAD_BYTES: usize = 1024;
/// More than a batch of inputs contains, so that the queue of a busy sender drains.
const MAX_REQUESTS_PER_POLL: usize = 1024;
