//! Flow control of one connection's deliveries.

use vireo_core::TrafficClass;
use vireo_protocol::{LinkFrame, PeerMessage};

use crate::budget::MAX_WINDOW_BYTES;

/// The credit that the peer has granted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct SendCredit {
    sent_bytes: u64,
    completed_bytes: u64,
    window_bytes: u64,
    /// The bytes outstanding after the last delivery that fitted the backlog's share.
    backlog_peak_bytes: u64,
    /// The size of the recent deliveries, which decays exponentially.
    recent_bytes: u64,
}

impl SendCredit {
    pub fn update_grant(&mut self, completed_bytes: u64, window_bytes: u64) {
        self.completed_bytes = completed_bytes.min(self.sent_bytes);
        self.window_bytes = window_bytes.min(MAX_WINDOW_BYTES);
    }

    /// Backlog may fill three quarters of the window. Live traffic always has a quarter beyond the
    /// backlog, even after a large message or a shrinking window has let that exceed its share.
    pub fn is_available(&self, class: TrafficClass, reserved_bytes: u64) -> bool {
        let quarter_bytes = self.window_bytes / 4;
        let max_outstanding_bytes = match class {
            TrafficClass::Live => self.window_bytes.max(self.backlog_peak_bytes + quarter_bytes),
            TrafficClass::Backlog => 3 * quarter_bytes,
        };
        self.get_outstanding_bytes(reserved_bytes) < max_outstanding_bytes
    }

    pub fn record_backlog_peak(&mut self, reserved_bytes: u64) {
        self.backlog_peak_bytes = self.get_outstanding_bytes(reserved_bytes);
    }

    pub fn record_delivery(&mut self, byte_count: u64) {
        self.sent_bytes += byte_count;
        self.recent_bytes += byte_count;
    }

    /// Returns the memory for the verdicts of the recent deliveries. Only this side can raise it.
    pub fn get_verdict_bytes(&self) -> u64 {
        self.recent_bytes.min(MAX_VERDICT_BYTES)
    }

    pub fn decay_recent_bytes(&mut self) {
        self.recent_bytes -= self.recent_bytes.div_ceil(4);
    }

    fn get_outstanding_bytes(&self, reserved_bytes: u64) -> u64 {
        reserved_bytes + self.sent_bytes - self.completed_bytes
    }
}

/// The credit that this side grants.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ReceiveCredit {
    completed_bytes: u64,
    window_bytes: u64,
    /// The highest `completed_bytes + window_bytes` that the peer has been told.
    granted_bytes: u64,
    /// The weighted size of the peer's recent deliveries, which decays exponentially.
    demand_bytes: u64,
    /// The last result of [`Self::take_demand`].
    last_demand_bytes: u64,
    /// The part of `completed_bytes` that the peer has not been told.
    unreported_bytes: u64,
    is_report_due: bool,
    has_window_changed: bool,
}

impl ReceiveCredit {
    pub fn new(window_bytes: u64) -> Self {
        Self {
            completed_bytes: 0,
            window_bytes,
            granted_bytes: 0,
            demand_bytes: 0,
            last_demand_bytes: 0,
            unreported_bytes: 0,
            is_report_due: true,
            has_window_changed: false,
        }
    }

    pub fn record_message(&mut self, message: &PeerMessage) {
        let weight = if message.is_backlog() { 1 } else { LIVE_DEMAND_WEIGHT };
        self.demand_bytes += weight * message.get_credit_bytes() as u64;
    }

    pub fn complete_delivery(&mut self, byte_count: u64) {
        self.completed_bytes += byte_count;
        self.unreported_bytes += byte_count;
    }

    pub fn take_demand(&mut self) -> u64 {
        self.last_demand_bytes = self.demand_bytes;
        self.demand_bytes -= self.demand_bytes.div_ceil(4);
        self.last_demand_bytes
    }

    pub fn set_window(&mut self, window_bytes: u64) {
        // A peer that has used a whole window may be waiting for the larger one.
        self.is_report_due |= self.window_bytes < window_bytes.min(self.last_demand_bytes);
        self.has_window_changed |= self.window_bytes != window_bytes;
        self.window_bytes = window_bytes;
    }

    pub fn request_report(&mut self) {
        self.is_report_due = true;
    }

    pub fn is_report_due(&self) -> bool {
        self.is_report_due || self.unreported_bytes > 0
    }

    /// Returns whether a due report may wait for another frame, because the peer has credit left.
    pub fn is_report_deferrable(&self) -> bool {
        !self.is_report_due && self.unreported_bytes < MAX_DEFERRED_BYTES
    }

    /// Returns a `Credit` frame if one is due, or if the window has changed.
    pub fn take_report(&mut self) -> Option<LinkFrame> {
        let Self { completed_bytes, window_bytes, .. } = *self;
        let is_needed = self.is_report_due() || self.has_window_changed;
        (self.unreported_bytes, self.is_report_due, self.has_window_changed) = (0, false, false);
        is_needed.then(|| {
            self.granted_bytes = self.granted_bytes.max(completed_bytes + window_bytes);
            LinkFrame::Credit { completed_bytes, window_bytes }
        })
    }

    /// Small deliveries occupy more memory than credit, hence the factor.
    pub fn get_read_limit(&self) -> u64 {
        2 * self.granted_bytes.saturating_sub(self.completed_bytes) + READ_AHEAD_BYTES
    }
}

/// Backlog fills any window, so without a weight a peer with much live traffic would get the same
/// window as every other peer with a backlog.
const LIVE_DEMAND_WEIGHT: u64 = 64;
/// A third of the smallest window.
const MAX_DEFERRED_BYTES: u64 = 4 << 10;
/// Leaves room for replies, which need no credit.
const READ_AHEAD_BYTES: u64 = 256 << 10;
/// About 7,000 verdicts, which is the traffic of many ticks.
const MAX_VERDICT_BYTES: u64 = 4 << 20;
