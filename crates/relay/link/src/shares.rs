//! The division of a link's credit among the partitions and the traffic classes that wait for it.
//!
//! Freed credit goes to whichever partition asks first. So one that has used its share is refused
//! while another waits.

use std::time::Duration;

use vireo_core::TrafficClass;

/// One traffic class of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CreditUser {
    /// The partition.
    pub partition_index: usize,
    /// The class of its deliveries.
    pub class: TrafficClass,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct CreditShares {
    /// The users whose last request was refused, each with the time of that request.
    waiting_users: Vec<(CreditUser, Duration)>,
    /// The bytes that each user has reserved in the current round of its class.
    round_bytes: Vec<(CreditUser, u64)>,
    /// By how much live traffic has exceeded its weight while backlog waited.
    live_excess_bytes: u64,
}

impl CreditShares {
    /// Returns whether `user` may reserve a delivery, which needs `has_window`.
    pub fn request_turn(&mut self, now: Duration, user: CreditUser, has_window: bool) -> bool {
        self.waiting_users.retain(|(other, time)| *other != user && now < *time + WAIT_TIMEOUT);
        let is_granted = has_window && !self.must_yield(user);
        if !is_granted {
            self.waiting_users.push((user, now));
        } else if self.has_used_quantum(user) {
            self.round_bytes.retain(|(other, _)| other.class != user.class);
        }
        is_granted
    }

    pub fn record_reservation(&mut self, user: CreditUser, byte_count: u64) {
        match self.round_bytes.iter_mut().find(|(other, _)| *other == user) {
            Some((_, round_bytes)) => *round_bytes += byte_count,
            None => self.round_bytes.push((user, byte_count)),
        }
        self.live_excess_bytes = match user.class {
            TrafficClass::Live if self.is_backlog_waiting() => self.live_excess_bytes + byte_count,
            TrafficClass::Live => 0,
            TrafficClass::Backlog => {
                self.live_excess_bytes.saturating_sub(LIVE_WEIGHT * byte_count)
            }
        };
    }

    fn must_yield(&self, user: CreditUser) -> bool {
        let is_owed_turn = |(other, _): &(CreditUser, Duration)| {
            other.class == user.class && !self.has_used_quantum(*other)
        };
        let exceeds_weight = user.class == TrafficClass::Live
            && self.live_excess_bytes >= LIVE_WEIGHT * QUANTUM_BYTES;
        (self.waiting_users.iter().any(is_owed_turn) && self.has_used_quantum(user))
            || (exceeds_weight && self.is_backlog_waiting())
    }

    fn has_used_quantum(&self, user: CreditUser) -> bool {
        self.round_bytes.iter().any(|(other, bytes)| *other == user && *bytes >= QUANTUM_BYTES)
    }

    fn is_backlog_waiting(&self) -> bool {
        self.waiting_users.iter().any(|(user, _)| user.class == TrafficClass::Backlog)
    }
}

const QUANTUM_BYTES: u64 = 256 << 10;
/// Live traffic gets this many bytes for each byte of backlog while both wait.
const LIVE_WEIGHT: u64 = 3;
/// A waiting partition asks at each tick of 100 ms. One that has stopped must not block the others.
const WAIT_TIMEOUT: Duration = Duration::from_millis(500);

#[cfg(test)]
mod tests {
    use TrafficClass::{Backlog, Live};
    use vireo_protocol::{LinkFrame, RelayId};

    use super::*;
    use crate::{Link, Origin};

    #[test]
    fn partitions_share_a_full_link_equally_whichever_asks_first() {
        for class in [Live, Backlog] {
            for count in count_deliveries([(0, class), (1, class), (15, class)]) {
                assert!((320..=350).contains(&count), "{count} of 1,000 in {class:?}");
            }
        }
    }

    #[test]
    fn backlog_gets_a_quarter_of_a_link_that_live_traffic_fills() {
        let [_, _, count] = count_deliveries([(0, Live), (1, Live), (0, Backlog)]);
        assert!((240..=260).contains(&count), "{count} of 1,000");
    }

    #[test]
    fn user_that_stops_asking_loses_its_turn() {
        let [user, absent] =
            [0, 1].map(|partition_index| CreditUser { partition_index, class: Live });
        let mut shares = CreditShares::default();
        assert!(!shares.request_turn(Duration::ZERO, absent, false));
        shares.record_reservation(user, QUANTUM_BYTES);
        assert!(!shares.request_turn(Duration::ZERO, user, true));
        assert!(shares.request_turn(WAIT_TIMEOUT, user, true));
    }

    /// Frees the credit of one delivery 1,000 times, and lets `users` take all they can, in order.
    fn count_deliveries(users: [(usize, TrafficClass); 3]) -> [u32; 3] {
        let (now, message_bytes, mut counts) = (Duration::ZERO, 100_000, [0; 3]);
        let mut link = Link::new(now, RelayId([1; 32]), RelayId([2; 32]), 0);
        let id = link
            .handle_connection(now, Origin::Dialed, now, vireo_protocol::PROTOCOL_VERSION)
            .unwrap();
        let credit = LinkFrame::Credit { completed_bytes: 0, window_bytes: 10 * message_bytes };
        link.handle_frame(now, id, credit).unwrap();
        for _ in 0..1000 {
            for ((partition_index, class), count) in users.into_iter().zip(&mut counts) {
                let user = CreditUser { partition_index, class };
                while link.has_credit(now, user) {
                    link.reserve_credit(user, message_bytes);
                    *count += 1;
                }
            }
            link.cancel_reservation(message_bytes);
        }
        counts
    }
}
