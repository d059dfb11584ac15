//! The handshake that deletes a flow record.
//!
//! Deleting it on a timer alone would report a delivered message as expired if its acknowledgement
//! had been lost.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{FlowId, MessageKey, PeerMessage, RelayId};
use vireo_reliability::Backoff;

use super::IncomingFlow;
use crate::account::AccountTransaction;
use crate::lookup::Purpose;
use crate::transaction::Transaction;
use crate::{LookupResult, Rule};

/// The flow control of `Retire` requests, which is all of the recipient's volatile state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Retirements {
    /// The homes with unanswered requests. The directory's `MAX_RELAY_COUNT` bounds them.
    peers: BTreeMap<RelayId, PeerCredit>,
    lookup_count: usize,
    /// When the last of the collections that wait for credit resumes.
    last_resume_at: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct PeerCredit {
    unanswered_count: usize,
    /// When exhausted credit is renewed. A withheld or lost confirmation never returns its credit.
    renew_at: Duration,
    /// The number of renewals since the last confirmation.
    renewal_count: u32,
}

#[derive(PartialEq)]
enum Credit {
    Available,
    /// Answers will soon return credit, so a collection waits.
    Exhausted,
    /// Nothing is answered, so a collection leaves the record to the next one.
    BackedOff,
}

impl Retirements {
    /// Asks the sender's home to confirm. A later collection repeats an unanswered request.
    ///
    /// Returns a delay if the collection must wait for credit, and then call this again.
    pub fn request_retirement(
        &mut self,
        account: &mut AccountTransaction<'_>,
        flow: FlowId,
        highest_key: MessageKey,
    ) -> Option<Duration> {
        #[cfg(feature = "mutants")]
        if crate::Mutant::RetireOnTimer.is_enabled(&account.transaction) {
            account.delete_flow_record(flow, highest_key);
            return None;
        }
        let message =
            PeerMessage::Retire { flow, incarnation: account.route.incarnation, highest_key };
        let transaction = &mut account.transaction;
        let Transaction { config, runtime, .. } = *transaction;
        let home = transaction.host.get_route(flow.sender).map(|route| route.home);
        // After unanswered requests, the cached home may be gone or no longer know the sender.
        // The first request can be a window late, because a collection waits for a batch.
        let cache_timeout = 2 * config.delivery_window + config.collection_interval();
        let trusted_home = home.filter(|_| runtime.now < highest_key.timestamp() + cache_timeout);
        let credit = home.map_or(Credit::Available, |home| self.check_credit(transaction, home));
        match (credit, trusted_home) {
            (Credit::Available, Some(home)) => self.send_request(transaction, home, message),
            (Credit::Available, None) if self.lookup_count < MAX_LOOKUPS => {
                self.lookup_count += 1;
                transaction.start_lookup(flow.sender, Purpose::Retire(Box::new(message)));
            }
            (Credit::Available, None) if transaction.is_directory_unreachable => {}
            (Credit::BackedOff, _) => {}
            (Credit::Available | Credit::Exhausted, _) => {
                let delay = self.last_resume_at.saturating_sub(runtime.uptime) + RESUME_INTERVAL;
                let delay = delay.max(MIN_RESUME_DELAY).min(config.collection_interval());
                self.last_resume_at = runtime.uptime + delay;
                return Some(delay);
            }
        }
        None
    }

    /// Sends the request `message` to the home that its lookup has found, if that has credit.
    pub fn handle_lookup(
        &mut self,
        transaction: &mut Transaction<'_>,
        message: &PeerMessage,
        result: LookupResult,
    ) {
        self.lookup_count -= 1;
        if let LookupResult::Found(route) = result
            && self.check_credit(transaction, route.home) == Credit::Available
        {
            self.send_request(transaction, route.home, message.clone());
        }
    }

    /// Returns the credit of one request, and ends the backoff of `peer`.
    pub fn record_confirmation(&mut self, peer: RelayId, uptime: Duration) {
        let Some(credit) = self.peers.get_mut(&peer) else { return };
        credit.unanswered_count = credit.unanswered_count.saturating_sub(1);
        credit.renew_at = credit.renew_at.min(uptime + MIN_RENEWAL_DELAY);
        credit.renewal_count = 0;
        if credit.unanswered_count == 0 {
            self.peers.remove(&peer);
        }
    }

    fn check_credit(&mut self, transaction: &Transaction<'_>, peer: RelayId) -> Credit {
        let uptime = transaction.runtime.uptime;
        let credit = self.peers.get_mut(&peer);
        match credit.filter(|credit| credit.unanswered_count >= MAX_UNANSWERED_REQUESTS) {
            None => Credit::Available,
            Some(credit) if uptime >= credit.renew_at => {
                let max_delay = transaction.config.collection_interval().max(4 * MIN_RENEWAL_DELAY);
                let renewal_count = credit.renewal_count.saturating_add(1);
                let delay = Backoff::new(MIN_RENEWAL_DELAY, max_delay).compute_delay(renewal_count);
                *credit =
                    PeerCredit { unanswered_count: 0, renew_at: uptime + delay, renewal_count };
                Credit::Available
            }
            Some(PeerCredit { renewal_count: 0, .. }) => Credit::Exhausted,
            Some(_) => Credit::BackedOff,
        }
    }

    fn send_request(
        &mut self,
        transaction: &mut Transaction<'_>,
        peer: RelayId,
        message: PeerMessage,
    ) {
        let renew_at = transaction.runtime.uptime + MIN_RENEWAL_DELAY;
        let credit =
            self.peers.entry(peer).or_insert(PeerCredit { renew_at, ..PeerCredit::default() });
        credit.unanswered_count += 1;
        transaction.record_rule(Rule::RetireRequested);
        transaction.send_message(peer, message);
    }
}

impl AccountTransaction<'_> {
    fn delete_flow_record(&mut self, flow: FlowId, highest_key: MessageKey) {
        self.transaction.delete_row(&self.storage.flow_record_key(flow));
        self.transaction.record_rule(Rule::FlowRetired);
        self.header.flow_floor = self.header.flow_floor.max(highest_key);
        self.header.flow_record_count = self.header.flow_record_count.saturating_sub(1);
    }
}

impl IncomingFlow<'_, '_> {
    pub(super) fn confirm_retirement(&mut self, key: MessageKey) {
        // A recovered sender refuses a retry once `key` is overdue by the directory's clock.
        let transaction = &mut self.account.transaction;
        let clock_lead = transaction.host.get_clock_lead().min(MAX_CLOCK_SKEW);
        let retire_at = key.deadline(transaction.config.delivery_window) + clock_lead;
        // Without the deadline check, an unsolicited confirmation could raise the flow floor over
        // other senders' messages.
        if self.is_stored
            && key == self.record.highest_key()
            && transaction.is_overdue(key)
            && retire_at <= transaction.runtime.now
        {
            self.account.delete_flow_record(self.id, key);
        }
    }
}

/// For each peer and partition. Allows 3,400 retirements per second at a round trip of 300 ms.
const MAX_UNANSWERED_REQUESTS: usize = 1024;
const MAX_LOOKUPS: usize = 256;
const MIN_RENEWAL_DELAY: Duration = Duration::from_secs(2);
const MIN_RESUME_DELAY: Duration = Duration::from_millis(100);
/// Spaces the waiting collections, so that their retries cost the same however many wait.
const RESUME_INTERVAL: Duration = Duration::from_millis(2);
