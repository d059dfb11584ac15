//! The recipient's side of a flow: the checks that all flow requests share.

mod deliver;
mod retire;

use vireo_protocol::{
    FlowId, FlowOperation, FlowReply, FlowRequest, MessageKey, PeerMessage, RelayId, Verdict,
};

use crate::account::{Account, Presence};
use crate::lookup::Purpose;
use crate::partition::Step;
use crate::store::FlowRecord;
use crate::timer::TimerKind;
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
struct IncomingFlow {
    account: Account,
    id: FlowId,
    /// The stored record with the request's `sender_route_version`.
    record: FlowRecord,
    is_stored: bool,
}

impl Step<'_> {
    pub fn handle_flow_request(&mut self, peer: RelayId, request: FlowRequest) -> Result {
        let address = ReplyAddress::new(peer, &request);
        let recipient = request.flow().recipient;
        let verdict = if self.is_valid_request(peer, &request) {
            match self.get_presence(recipient)? {
                Presence::Active(account) => self.apply_flow_request(account, request)?,
                Presence::Moving => Some(Verdict::Moving),
                Presence::Moved(route) => Some(Verdict::Moved(route)),
                Presence::LeaseMissing => Some(Verdict::RetryLater),
                Presence::Unknown => {
                    return address.map_or(Ok(()), |address| {
                        self.start_lookup(recipient, Purpose::RedirectPeer(address))
                    });
                }
            }
        } else {
            Some(self.record_verdict(Rule::PeerRefused, Verdict::Refused))
        };
        self.outputs
            .extend(address.zip(verdict).map(|(address, verdict)| address.create_reply(verdict)));
        Ok(())
    }

    /// Checks the request's form, and that `peer` is the sender's newest cached home.
    fn is_valid_request(&mut self, peer: RelayId, request: &FlowRequest) -> bool {
        let route = request.sender_route.route;
        let cached_version = self.host.get_route(route.account).map_or(0, |cached| cached.version);
        if route.version > cached_version {
            self.host.update_route(route);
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
            && route.version >= cached_version
    }

    fn apply_flow_request(
        &mut self,
        account: Account,
        request: FlowRequest,
    ) -> Result<Option<Verdict>> {
        if request.incarnation != account.route.incarnation {
            return Ok(Some(self.record_verdict(
                Rule::IncarnationMismatch,
                Verdict::Moved(Box::new(account.route)),
            )));
        }
        let id = request.flow();
        let stored = self.read_row(&account.storage.flow_record_key(id))?;
        let is_stored = stored.is_some();
        let mut record = stored.unwrap_or_default();
        if request.sender_route.version < record.sender_route_version {
            return Ok(Some(self.record_verdict(Rule::PeerRefused, Verdict::Refused)));
        }
        record.sender_route_version = request.sender_route.version;
        let flow = IncomingFlow { account, id, record, is_stored };
        Ok(match request.operation {
            FlowOperation::Deliver { envelope, previous_key } => {
                Some(self.deliver_message(flow, envelope, previous_key)?)
            }
            FlowOperation::Cancel { key, .. } => Some(self.cancel_messages(flow, key)),
            FlowOperation::ConfirmRetire { key, .. } => {
                self.confirm_retirement(flow, key);
                None
            }
        })
    }

    fn record_verdict(&mut self, rule: Rule, verdict: Verdict) -> Verdict {
        self.host.record_rule(rule);
        verdict
    }

    fn is_over_flow_quota(&self, flow: &IncomingFlow) -> bool {
        !flow.is_stored && flow.account.header.flow_record_count >= self.config.max_flow_records
    }

    fn save_incoming_flow(&mut self, flow: IncomingFlow) {
        let IncomingFlow { mut account, id, record, is_stored } = flow;
        account.header.flow_record_count += u64::from(!is_stored);
        self.write_row(&account.storage.flow_record_key(id), &record);
        self.arm_timer(
            &mut account,
            TimerKind::Collect,
            record.highest_key().deadline(self.config.delivery_window),
        );
        self.save_header(&account);
    }
}
