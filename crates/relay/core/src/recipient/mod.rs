//! The recipient's side of a flow: the checks that all flow requests share.

mod deliver;
mod message_index;
mod retire;
mod sender_check;
mod shares;

use vireo_protocol::{
    FlowId, FlowOperation, FlowReply, FlowRequest, MessageKey, PeerMessage, RelayId, Verdict,
};

pub(crate) use self::retire::Retirements;
pub(crate) use self::sender_check::SenderChecks;
use self::sender_check::{SenderRank, get_sender_rank};
use crate::account::{AccountTransaction, HostingState};
use crate::lookup::Purpose;
use crate::store::FlowRecord;
use crate::transaction::Transaction;
use crate::{Output, Result, Rule};

/// Where to send the verdict of a flow request, and what it must echo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ReplyAddress {
    peer: RelayId,
    flow: FlowId,
    key: MessageKey,
    incarnation: u64,
    attempt: u32,
}

impl ReplyAddress {
    /// Returns none for a request that is not answered.
    pub fn new(peer: RelayId, request: &FlowRequest) -> Option<Self> {
        let FlowRequest { incarnation, attempt, .. } = *request;
        let is_answered = !matches!(request.operation, FlowOperation::ConfirmRetire { .. });
        is_answered.then(|| Self {
            peer,
            flow: request.flow(),
            key: request.key(),
            incarnation,
            attempt,
        })
    }

    pub fn create_reply(self, verdict: Verdict) -> Output {
        let Self { peer, flow, key, incarnation, attempt } = self;
        Output::Send {
            peer,
            message: PeerMessage::FlowReply(FlowReply { flow, key, incarnation, attempt, verdict }),
        }
    }
}

/// A flow of an active recipient, loaded for one authorized request.
struct IncomingFlow<'f, 'a> {
    account: &'f mut AccountTransaction<'a>,
    id: FlowId,
    /// The stored record with the request's `sender_route_rank`.
    record: FlowRecord,
    is_stored: bool,
    /// Whether this relay is also the sender's home.
    is_local: bool,
    sender_home: RelayId,
}

/// The result of a flow request.
enum Decision {
    Reply(Verdict),
    NoReply,
    NeedsLookup,
}

/// Returns false, and writes nothing, if the request must wait for a lookup of its sender.
fn decide_request(
    transaction: &mut Transaction<'_>,
    peer: RelayId,
    request: &FlowRequest,
    lookup_rank: SenderRank,
) -> Result<bool> {
    let address = ReplyAddress::new(peer, request);
    let FlowId { sender, recipient, .. } = request.flow();
    if let Some(is_decided) = check_unsigned_route(transaction, peer, request, lookup_rank) {
        return Ok(is_decided);
    }
    let sender_rank = get_sender_rank(transaction, peer, sender, lookup_rank);
    let is_superseded =
        matches!(sender_rank, SenderRank::Confirmed(rank) if request.sender_route.rank() < rank);
    let decision = if !is_superseded && is_valid_request(transaction, peer, request) {
        match transaction.get_hosting_state(recipient)? {
            HostingState::Active(hosting) => transaction.with_account(hosting, |account| {
                apply_flow_request(account, request, sender_rank)
            })?,
            HostingState::Moving => Decision::Reply(Verdict::Moving),
            HostingState::Moved(route) => Decision::Reply(Verdict::Moved(route)),
            HostingState::LeaseMissing => Decision::Reply(Verdict::RetryLater),
            HostingState::Unknown => {
                if let Some(address) = address {
                    transaction.start_lookup(recipient, Purpose::RedirectPeer(address));
                }
                Decision::NoReply
            }
        }
    } else {
        transaction.record_rule(Rule::PeerRefused);
        Decision::Reply(Verdict::Refused)
    };
    match decision {
        Decision::Reply(verdict) => {
            transaction.outputs.extend(address.map(|address| address.create_reply(verdict)))
        }
        Decision::NoReply => {}
        Decision::NeedsLookup => return Ok(false),
    }
    Ok(true)
}

/// Returns none if the request's route is known to be committed. Otherwise returns whether the
/// request has been answered, or else must wait for a lookup.
fn check_unsigned_route(
    transaction: &mut Transaction<'_>,
    peer: RelayId,
    request: &FlowRequest,
    lookup_rank: SenderRank,
) -> Option<bool> {
    #[cfg(feature = "mutants")]
    if crate::Mutant::TrustUnsignedRoute.is_enabled(transaction) {
        return None;
    }
    let route = request.sender_route.route;
    if !request.is_route_unsigned() || transaction.host.get_route(route.account) == Some(route) {
        return None;
    }
    if lookup_rank == SenderRank::Unconfirmed && !transaction.is_directory_unreachable {
        return Some(false);
    }
    transaction.record_rule(Rule::SenderRouteUnknown);
    let address = ReplyAddress::new(peer, request);
    transaction.outputs.extend(address.map(|address| address.create_reply(Verdict::RouteUnknown)));
    Some(true)
}

/// Checks the request's form, and that `peer` is the sender's newest cached home.
fn is_valid_request(
    transaction: &mut Transaction<'_>,
    peer: RelayId,
    request: &FlowRequest,
) -> bool {
    let route = request.sender_route.route;
    let cached_rank =
        transaction.host.get_route(route.account).map(|cached| cached.rank()).unwrap_or_default();
    if route.rank() > cached_rank {
        transaction.host.update_route(route);
    }
    let is_well_formed = match &request.operation {
        FlowOperation::Deliver { envelope, .. } => envelope.validate().is_ok(),
        FlowOperation::Cancel { key, .. } | FlowOperation::ConfirmRetire { key, .. } => {
            key.is_valid()
        }
    };
    is_well_formed
        && route.account == request.flow().sender
        && route.home == peer
        && route.rank() >= cached_rank
}

fn apply_flow_request(
    account: &mut AccountTransaction<'_>,
    request: &FlowRequest,
    sender_rank: SenderRank,
) -> Result<Decision> {
    if request.incarnation != account.route.incarnation {
        account.transaction.record_rule(Rule::IncarnationMismatch);
        return Ok(Decision::Reply(Verdict::Moved(Box::new(account.route))));
    }
    let id = request.flow();
    let stored = account.transaction.read_row(&account.storage.flow_record_key(id))?;
    let is_stored = stored.is_some();
    let mut record = stored.unwrap_or_default();
    if request.sender_route.rank() < record.sender_route_rank {
        account.transaction.record_rule(Rule::PeerRefused);
        return Ok(Decision::Reply(Verdict::Refused));
    }
    // Without the directory, a flow that has a record continues, and a new flow waits.
    match sender_rank {
        SenderRank::Confirmed(_) => {}
        SenderRank::Unconfirmed if is_stored && account.transaction.is_directory_unreachable => {
            account.transaction.record_rule(Rule::SenderAssumed);
            account.transaction.refresh_route(id.sender);
        }
        SenderRank::Unconfirmed => return Ok(Decision::NeedsLookup),
        SenderRank::Unavailable if is_stored => {
            account.transaction.record_rule(Rule::SenderAssumed)
        }
        SenderRank::Unavailable => {
            account.transaction.record_rule(Rule::SenderDeferred);
            return Ok(Decision::Reply(Verdict::RetryLater));
        }
    }
    record.sender_route_rank = request.sender_route.rank();
    let sender_home = request.sender_route.home;
    let is_local = sender_home == account.transaction.config.relay;
    let mut flow = IncomingFlow { account, id, record, is_stored, is_local, sender_home };
    Ok(match request.operation {
        FlowOperation::Deliver { ref envelope, previous_key, .. } => {
            Decision::Reply(flow.deliver_message(envelope, previous_key)?)
        }
        FlowOperation::Cancel { key, .. } if key.is_probe() => {
            Decision::Reply(flow.answer_probe(key))
        }
        FlowOperation::Cancel { key, .. } => Decision::Reply(flow.cancel_messages(key)),
        FlowOperation::ConfirmRetire { key, .. } => {
            flow.confirm_retirement(key);
            Decision::NoReply
        }
    })
}

impl IncomingFlow<'_, '_> {
    fn record_verdict(&mut self, rule: Rule, verdict: Verdict) -> Verdict {
        self.account.transaction.record_rule(rule);
        verdict
    }

    fn is_over_flow_quota(&self) -> bool {
        !self.is_stored
            && self.account.header.flow_record_count
                >= self.account.transaction.config.max_flow_records
    }

    fn save_record(&mut self) {
        let account = &mut *self.account;
        account.header.flow_record_count += u64::from(!self.is_stored);
        account.transaction.write_row(&account.storage.flow_record_key(self.id), &self.record);
        let deadline =
            self.record.highest_key().deadline(account.transaction.config.delivery_window);
        account.schedule_collection(deadline);
    }
}
