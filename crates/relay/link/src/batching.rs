//! Lets verdicts and credit share the packet of the next delivery in their direction.
//!
//! A relay whose messages spread over many links would otherwise send a packet for each frame. See
//! `journal/fleet-size.md`.

/// Returns whether a relay has so many active links that they should defer frames. `demands` has
/// the [`Link::take_demand`](crate::Link::take_demand) of each.
pub fn needs_batching(demands: &[u64]) -> bool {
    demands.iter().filter(|&&demand| demand > 0).count() >= MIN_ACTIVE_LINK_COUNT
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Batching {
    /// In this period.
    pub has_sent_delivery: bool,
    /// Whether frames of an earlier period are unwritten.
    pub is_write_due: bool,
    expects_delivery: bool,
}

impl Batching {
    pub fn start_period(&mut self, is_enabled: bool, has_frames: bool) {
        self.expects_delivery = std::mem::take(&mut self.has_sent_delivery) && is_enabled;
        self.is_write_due = has_frames;
    }

    pub fn is_deferring(&self) -> bool {
        self.expects_delivery && !self.is_write_due
    }
}

/// With fewer, the frames of one commit group share packets once there are many.
const MIN_ACTIVE_LINK_COUNT: usize = 12;
