//! The recipient's side of a flow: the checks that all flow requests share.

mod deliver;
mod retire;

use vireo_protocol::{
    FlowId, FlowOperation, FlowReply, FlowRequest, MessageKey, PeerMessage, RelayId, Verdict,
};

pub(crate) use self::retire::Retirements;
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
}

pub(crate) fn handle_flow_request(
    transaction: &mut Transaction<'_>,
    peer: RelayId,
    request: &FlowRequest,
) -> Result {
    let address = ReplyAddress::new(peer, request);
    let recipient = request.flow().recipient;
    let verdict = if is_valid_request(transaction, peer, request) {
        match transaction.get_hosting_state(recipient)? {
            HostingState::Active(hosting) => {
                transaction.with_account(hosting, |account| apply_flow_request(account, request))?
            }
            HostingState::Moving => Some(Verdict::Moving),
            HostingState::Moved(route) => Some(Verdict::Moved(route)),
            HostingState::LeaseMissing => Some(Verdict::RetryLater),
            HostingState::Unknown => {
                if let Some(address) = address {
                    transaction.start_lookup(recipient, Purpose::RedirectPeer(address));
                }
                None
            }
        }
    } else {
        transaction.record_rule(Rule::PeerRefused);
        Some(Verdict::Refused)
    };
    transaction
        .outputs
        .extend(address.zip(verdict).map(|(address, verdict)| address.create_reply(verdict)));
    Ok(())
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
) -> Result<Option<Verdict>> {
    if request.incarnation != account.route.incarnation {
        account.transaction.record_rule(Rule::IncarnationMismatch);
        return Ok(Some(Verdict::Moved(Box::new(account.route))));
    }
    let id = request.flow();
    let stored = account.transaction.read_row(&account.storage.flow_record_key(id))?;
    let is_stored = stored.is_some();
    let mut record = stored.unwrap_or_default();
    if request.sender_route.rank() < record.sender_route_rank {
        account.transaction.record_rule(Rule::PeerRefused);
        return Ok(Some(Verdict::Refused));
    }
    record.sender_route_rank = request.sender_route.rank();
    let mut flow = IncomingFlow { account, id, record, is_stored };
    Ok(match request.operation {
        FlowOperation::Deliver { ref envelope, previous_key } => {
            Some(flow.deliver_message(envelope, previous_key)?)
        }
        FlowOperation::Cancel { key, .. } => Some(flow.cancel_messages(key)),
        FlowOperation::ConfirmRetire { key, .. } => {
            flow.confirm_retirement(key);
            None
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
