//! Decides when a directory whose nodes have all started again can rely on their disks.
//!
//! Copies of those disks look like current ones, and only a relay's receipt tells them apart. Each
//! such start is a decision, and waits for the receipts of a majority of the stored witnesses. Two
//! starts from the same disks therefore share a witness, which exposes the second.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::RelayId;
use vireo_protocol::directory::{Admission, MAX_LISTED_RELAY_COUNT};
use vireo_state::{ReadError, RowSource};

use crate::rows::{CONFIRMED_TERM, RECEIPTS, SILENT_RELAYS};
use crate::{RELAY_CONTACT_TIMEOUT, RequestError, Transaction};

/// The relays that have started before, and what each has presented since the check began.
#[derive(Clone, Debug)]
pub struct HistoryCheck(BTreeMap<RelayId, CheckedRelay>);

#[derive(Clone, Copy, Debug)]
struct CheckedRelay {
    /// Whether it was renewing its lease at the end of the stored history.
    is_witness: bool,
    /// Absent before its first request.
    has_receipt: Option<bool>,
}

impl HistoryCheck {
    /// Records a request of `relay`, after [`Transaction::check_receipt`]. A relay without a
    /// receipt has lost its disk, so it counts for neither side.
    pub fn record_request(&mut self, relay: RelayId, has_receipt: bool) {
        if let Some(relay) = self.0.get_mut(&relay) {
            relay.has_receipt = relay.has_receipt.max(Some(has_receipt));
        }
    }

    /// Returns whether the directory may decide, `elapsed` after the check began.
    pub fn is_complete(&self, elapsed: Duration) -> bool {
        let [missing_count, receipt_count] =
            [None, Some(true)].map(|has_receipt| self.iterate_witnesses(has_receipt).count());
        let has_waited = elapsed >= RELAY_CONTACT_TIMEOUT
            || self.0.values().all(|relay| relay.has_receipt.is_some());
        has_waited && (missing_count == 0 || receipt_count > missing_count)
    }

    /// Returns the witnesses that have sent no request.
    pub fn list_missing_witnesses(&self) -> Vec<RelayId> {
        self.iterate_witnesses(None).take(MAX_LISTED_RELAY_COUNT).collect()
    }

    fn iterate_witnesses(&self, has_receipt: Option<bool>) -> impl Iterator<Item = RelayId> {
        let relays = self.0.iter();
        relays
            .filter(move |(_, relay)| relay.is_witness && relay.has_receipt == has_receipt)
            .map(|(&id, _)| id)
    }
}

/// Returns the last Raft term whose leader knew that the history is complete.
pub fn read_confirmed_term(source: &mut impl RowSource) -> Result<Option<u64>, ReadError> {
    CONFIRMED_TERM.read(source)
}

impl Transaction<'_> {
    /// Begins the check of a leader that does not know whether the history is complete.
    pub fn start_history_check(&mut self) -> Result<HistoryCheck, RequestError> {
        // An earlier release has recorded only the silence of mirrored relays.
        let is_upgrade = CONFIRMED_TERM.read(self.state)?.is_none();
        let mut relays = BTreeMap::new();
        for relay in self.list_started_relays()? {
            let takeover = self.read_takeover(relay)?;
            let is_witness = SILENT_RELAYS.join(&relay.0).read(self.state)?.is_none()
                && takeover.exporter.is_none()
                && !(is_upgrade && takeover.silence_ms > 0);
            relays.insert(relay, CheckedRelay { is_witness, has_receipt: None });
        }
        self.record_decision()?;
        Ok(HistoryCheck(relays))
    }

    /// Tells the nodes that follow the Raft `term` that they need no check when they are elected.
    pub fn confirm_term(&mut self, term: u64) {
        CONFIRMED_TERM.write(self.state, &term);
    }

    /// Makes the relays that renew the witnesses. Call it once a second, but not during a check:
    /// the missing relays may hold the only evidence.
    pub fn update_witnesses(&mut self) -> Result<(), RequestError> {
        let now = self.host.read_term_clock();
        // If no relay renews, it is the directory that is cut off or suspended.
        if !self.leader.renewal_times.keys().any(|&relay| self.is_renewing(relay)) {
            self.leader.isolation_time = now;
            return Ok(());
        }
        for relay in self.list_started_relays()? {
            let key = SILENT_RELAYS.join(&relay.0);
            let renewal_time = self.leader.renewal_times.get(&relay);
            let has_renewed = renewal_time.is_some_and(|&time| now < time + WITNESS_TIMEOUT);
            match key.read(self.state)? {
                Some(()) if has_renewed => key.delete(self.state),
                None if !has_renewed && now >= self.leader.isolation_time + WITNESS_TIMEOUT => {
                    key.write(self.state, &())
                }
                _ => continue,
            }
            self.record_decision()?;
        }
        Ok(())
    }

    fn list_started_relays(&mut self) -> Result<Vec<RelayId>, ReadError> {
        let mut relays = Vec::new();
        for row in self.list_relay_rows()? {
            let has_started = RECEIPTS.join(&row.relay.0).read(self.state)?.is_some();
            relays
                .extend((row.admission == Admission::Admitted && has_started).then_some(row.relay));
        }
        Ok(relays)
    }
}

/// A relay stops being a witness once others have renewed without it for this long.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(30);
