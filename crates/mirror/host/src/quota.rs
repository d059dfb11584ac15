//! How a mirror divides its disk space among its sources.

use std::collections::BTreeMap;

use vireo_protocol::RelayId;
use vireo_protocol::mirror::MirrorRefusal;

use crate::disk::MAX_JOURNAL_BYTES;
use crate::headroom::Headroom;
use crate::service::Service;

impl Service {
    /// Checks that `source` may store `byte_count` more bytes.
    pub fn check_quota(&self, source: RelayId, byte_count: u64) -> Result<(), MirrorRefusal> {
        // No source reserves more than its own size.
        let has_space = byte_count + 2 * self.get_used_bytes() <= self.get_capacity()
            || byte_count <= self.get_available_bytes(source);
        if !has_space {
            return Err(MirrorRefusal::Full);
        }
        // The used bytes omit trimmed files and abandoned parts, which stay for up to a second.
        let spare_bytes = self.get_capacity().saturating_sub(self.get_used_bytes() + byte_count);
        self.disk.borrow_mut().limit_unlisted_bytes(spare_bytes);
        Ok(())
    }

    /// Counts `source` against `max_relay_count`.
    pub fn acquire_slot(&self, source: RelayId) -> Result<(), MirrorRefusal> {
        if !self.has_slot(source) {
            return Err(MirrorRefusal::Full);
        }
        self.update_client(source, |client| client.is_writing = true);
        Ok(())
    }

    pub fn has_slot(&self, source: RelayId) -> bool {
        self.is_mirrored(source) || self.count_mirrored_relays() < self.limits.relay_count
    }

    pub fn count_mirrored_relays(&self) -> usize {
        let sources = self.disk.borrow().rules.catalog().list_sources();
        sources.into_iter().filter(|&source| self.is_mirrored(source)).count()
    }

    /// The empty segment of an abandoned switch stays, but takes no slot once its source has
    /// disconnected.
    pub fn is_mirrored(&self, source: RelayId) -> bool {
        let rules = &self.disk.borrow().rules;
        rules.source_bytes().contains_key(&source)
            || (rules.catalog().has_source(source)
                && self.update_client(source, |client| client.is_writing))
    }

    /// Returns by how much `source` may grow. A part of that becomes its headroom.
    pub fn offer_available_bytes(&self, source: RelayId) -> u64 {
        let available_bytes = self.get_available_bytes(source);
        self.headroom.borrow_mut().record_offer(&self.list_sizes(), source, available_bytes);
        available_bytes
    }

    /// Precedes a fall of the quota, because a source may have outgrown its headroom since its last offer.
    pub fn renew_headroom(&self) {
        for (source, size) in self.list_sizes() {
            if self.headroom.borrow().is_depleted(source, size) {
                self.offer_available_bytes(source);
            }
        }
    }

    fn get_available_bytes(&self, source: RelayId) -> u64 {
        let (sizes, headroom) = (self.list_sizes(), self.headroom.borrow());
        let free_bytes = self.volume_bytes.get().saturating_sub(self.get_used_bytes());
        compute_available_bytes(self.get_capacity(), &sizes, &headroom, source).min(free_bytes)
    }

    fn list_sizes(&self) -> BTreeMap<RelayId, u64> {
        let mut sizes = self.disk.borrow().rules.source_bytes().clone();
        for (&uploader, byte_count) in self.upload_bytes.borrow().iter() {
            *sizes.entry(uploader).or_default() += byte_count;
        }
        sizes
    }

    pub fn get_used_bytes(&self) -> u64 {
        let upload_bytes: u64 = self.upload_bytes.borrow().values().sum();
        self.disk.borrow().rules.catalog().stored_bytes() + upload_bytes
    }

    fn get_capacity(&self) -> u64 {
        let excess_journal_bytes =
            self.disk.borrow().journal_bytes.saturating_sub(MAX_JOURNAL_BYTES);
        self.quota_bytes.get().saturating_sub(excess_journal_bytes)
    }
}

/// Returns by how much `source` may grow.
///
/// A copy doubles between checkpoints, so each source has the space for that reserved, up to an equal
/// share; smaller sources have precedence. Beyond its reservation a source leaves an eighth of its
/// size free, for new ones. No source takes the `headroom` of another.
fn compute_available_bytes(
    capacity: u64,
    sizes: &BTreeMap<RelayId, u64>,
    headroom: &Headroom,
    source: RelayId,
) -> u64 {
    let equal_share = capacity / (sizes.len() as u64 + 1);
    let compute_reservation = |size: u64| equal_share.saturating_sub(size).min(size);
    let free_bytes = capacity.saturating_sub(sizes.values().sum());
    let own_bytes = sizes.get(&source).copied().unwrap_or(0);
    let sum_reservations_below = |limit| -> u64 {
        let others = sizes.iter().filter(|&(&other, &size)| other != source && size < limit);
        others.map(|(_, &size)| compute_reservation(size)).sum()
    };
    let unreserved_bytes =
        free_bytes.saturating_sub(sum_reservations_below(u64::MAX) + own_bytes / 8);
    let reserved_bytes = free_bytes.saturating_sub(sum_reservations_below(own_bytes));
    let share_bytes =
        (unreserved_bytes / 9 * 8).max(reserved_bytes.min(compute_reservation(own_bytes)));
    let others = sizes.iter().filter(|&(&other, _)| other != source);
    let held_bytes = others.map(|(&other, &size)| headroom.get_remaining_bytes(other, size)).sum();
    share_bytes
        .min(free_bytes.saturating_sub(held_bytes))
        .max(headroom.get_remaining_bytes(source, own_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lets `source` grow until it is refused, and returns its size.
    fn fill_share(sizes: &mut BTreeMap<RelayId, u64>, source: u8) -> u64 {
        let source = RelayId([source; 32]);
        while compute_available_bytes(9000, sizes, &Headroom::default(), source) > 0 {
            *sizes.entry(source).or_default() += 1;
        }
        sizes[&source]
    }

    #[test]
    fn offered_headroom_outlasts_a_smaller_source_and_a_lower_quota() {
        let [large, small] = [1, 2].map(|byte| RelayId([byte; 32]));
        let (mut sizes, mut headroom) = (BTreeMap::from([(large, 700 << 20)]), Headroom::default());
        let offer = compute_available_bytes(1000 << 20, &sizes, &headroom, large);
        headroom.record_offer(&sizes, large, offer);
        while let offer @ 1.. = compute_available_bytes(1000 << 20, &sizes, &headroom, small) {
            headroom.record_offer(&sizes, small, offer);
            *sizes.entry(small).or_default() += offer;
        }
        assert_eq!(sizes[&small], 125 << 20);
        for capacity in [1000 << 20, 0] {
            assert_eq!(compute_available_bytes(capacity, &sizes, &headroom, large), 175 << 20);
        }
    }

    #[test]
    fn source_that_fills_the_mirror_leaves_room_for_a_new_one() {
        let sizes = &mut BTreeMap::new();
        assert_eq!(
            compute_available_bytes(9000, sizes, &Headroom::default(), RelayId([1; 32])),
            8000
        );
        assert!((7990..=8000).contains(&fill_share(sizes, 1)));
        assert!(fill_share(sizes, 2) > 800);
    }

    #[test]
    fn source_keeps_its_reservation_after_larger_ones_have_filled_the_mirror() {
        let sizes = &mut BTreeMap::from([(RelayId([0; 32]), 500)]);
        for source in 1..=2 {
            fill_share(sizes, source);
        }
        assert_eq!(
            compute_available_bytes(9000, sizes, &Headroom::default(), RelayId([0; 32])),
            500
        );
        fill_share(sizes, 0);
        assert!(sizes.values().sum::<u64>() <= 9000);
    }
}
