//! Keeps a mirror's quota from being exhausted, after which nothing could be read or deleted.
//!
//! A mirror's log shrinks only once a whole checkpoint has replaced it. The relay therefore defers new
//! data while the mirror has no more room than that checkpoint and a reserve need.

use std::time::Duration;

use tokio::time::Instant;
use vireo_protocol::mirror::MirrorOffer;

use crate::MirrorSource;
use crate::link::LinkState;

/// The sizes from which the room on one mirror follows.
#[derive(Clone, Copy)]
pub(crate) struct CopyUsage {
    /// What the mirror offers beyond the reserve.
    unreserved_bytes: u64,
    /// By how much the next checkpoint may exceed the parts that it replaces.
    growth_bytes: u64,
    reserve_bytes: u64,
}

impl CopyUsage {
    /// `part_bytes` and `log_bytes` are the sizes of what a restore would use.
    pub fn new(
        offer: &MirrorOffer,
        is_complete: bool,
        store_bytes: u64,
        part_bytes: u64,
        log_bytes: u64,
    ) -> Self {
        let growth_bytes =
            store_bytes.saturating_sub(part_bytes) + log_bytes.min(MAX_UNFLUSHED_BYTES);
        let reserve_bytes = compute_reserve(offer);
        Self {
            unreserved_bytes: offer.available_bytes.saturating_sub(reserve_bytes),
            growth_bytes: if is_complete { growth_bytes.min(log_bytes) } else { growth_bytes },
            reserve_bytes,
        }
    }

    /// Accounts for commits that were sent after the offer.
    pub fn add_log_bytes(&mut self, byte_count: u64) {
        self.unreserved_bytes = self.unreserved_bytes.saturating_sub(byte_count);
        self.growth_bytes += byte_count;
    }

    pub fn is_full(&self) -> bool {
        self.unreserved_bytes <= self.growth_bytes
    }
}

/// Decides when a checkpoint is replaced early, to make room.
#[derive(Default)]
pub(crate) struct RefreshSchedule {
    /// The start of the running replacement, and the index that all parts must reach.
    running: Option<(Instant, u64)>,
    /// Whether new data has been accepted since that start.
    has_had_room: bool,
    next_idle_start: Option<Instant>,
}

impl RefreshSchedule {
    /// Returns the index that all parts must reach, while a replacement runs. The oldest part has
    /// `part_index`, and the store `applied_index`.
    pub fn poll_target(
        &mut self,
        usage: CopyUsage,
        part_index: u64,
        applied_index: u64,
        now: Instant,
    ) -> Option<u64> {
        if let Some((started_at, _)) = self.running.take_if(|(_, index)| part_index >= *index) {
            // The commits during a replacement may fill the mirror again, and the next one removes them.
            let factor = if self.has_had_room { 0 } else { IDLE_PAUSE_FACTOR };
            self.next_idle_start = Some(now + MIN_IDLE_PAUSE + (now - started_at) * factor);
        }
        // The log keeps growing during the replacement, and until it is noticed.
        let margin_bytes = usage.growth_bytes + (2 * usage.growth_bytes).min(MAX_POLL_LAG_BYTES);
        let has_long_log = usage.growth_bytes + margin_bytes > usage.unreserved_bytes
            && usage.growth_bytes > (usage.reserve_bytes / 8).max(MIN_TRIMMED_LOG_BYTES);
        // Deletions add little to the log, and reach the store's size only with a compaction.
        let may_have_shrunk = usage.is_full() && self.next_idle_start <= Some(now);
        if self.running.is_none() && (has_long_log || may_have_shrunk) && applied_index > part_index
        {
            (self.running, self.has_had_room) = (Some((now, applied_index)), false);
        }
        if !usage.is_full() {
            self.has_had_room = true;
            self.next_idle_start = self.next_idle_start.min(Some(now + MIN_IDLE_PAUSE));
        }
        self.running.map(|(_, index)| index)
    }
}

impl MirrorSource {
    /// Returns about how much more data a quorum of the mirrors can store; `u64::MAX` if that is unknown.
    pub fn estimate_free_bytes(&self) -> u64 {
        let links = &self.progress.lock().links;
        let usages = links.iter().filter_map(|link| link.state.lock().usage);
        let mut byte_counts: Vec<u64> =
            usages.map(|usage| usage.unreserved_bytes.saturating_sub(usage.growth_bytes)).collect();
        byte_counts.sort_unstable();
        let quorum_start = byte_counts.len().saturating_sub(self.options.config.quorum);
        byte_counts.get(quorum_start).copied().unwrap_or(u64::MAX)
    }

    /// Returns false while the relay must add no message or account, as on a nearly full disk.
    pub fn has_room(&self) -> bool {
        let links = &self.progress.lock().links;
        let count_links = |condition: fn(&LinkState) -> bool| {
            links.iter().filter(|link| condition(&link.state.lock())).count()
        };
        count_links(LinkState::is_full) == 0
            || count_links(|state| !state.is_full() && state.problem.is_none())
                >= self.options.config.quorum
    }
}

/// Returns whether the parts can grow by `growth_bytes` before any log is trimmed. A mirror keeps a 32nd
/// of the copy for commits, and a draining one accepts parts although it offers nothing.
pub(crate) fn can_grow_parts(offer: &MirrorOffer, growth_bytes: u64) -> bool {
    let needed_bytes = growth_bytes + offer.stored_bytes.saturating_add(growth_bytes) / 32;
    offer.available_bytes == 0 || needed_bytes <= offer.available_bytes
}

/// Returns the room for the commits in flight, for reads and deletions, and for two parts.
pub(crate) fn compute_reserve(offer: &MirrorOffer) -> u64 {
    let capacity = offer.stored_bytes.saturating_add(offer.available_bytes);
    (capacity / 8).max(MAX_IN_FLIGHT_BYTES.min(capacity / 3)) + offer.stored_bytes / 8
}

/// The commits that a relay may have accepted but not sent, and their rows in a checkpoint.
const MAX_IN_FLIGHT_BYTES: u64 = 48 << 20;
/// The store's size omits its write buffers.
const MAX_UNFLUSHED_BYTES: u64 = 256 << 20;
/// What the busiest relay commits between two offers.
const MAX_POLL_LAG_BYTES: u64 = 256 << 20;
/// A mirror trims whole files, so a shorter log may remain.
const MIN_TRIMMED_LOG_BYTES: u64 = 2 << 20;
/// A relay that gains no room by it uploads for a fifth of the time at most.
const IDLE_PAUSE_FACTOR: u32 = 4;
const MIN_IDLE_PAUSE: Duration = Duration::from_secs(2);

#[cfg(test)]
mod tests {
    use vireo_mirror_rules::{Coverage, PackId, PackLabel, Part, PartLabel, SegmentCopy};
    use vireo_protocol::mirror::SegmentId;

    use super::*;

    #[test]
    fn long_pause_follows_only_a_replacement_that_has_made_no_room() {
        let create_usage = |is_full| CopyUsage {
            unreserved_bytes: if is_full { 0 } else { 1 << 30 },
            growth_bytes: 5 << 20,
            reserve_bytes: 70 << 20,
        };
        // The replacement ends at second 10, and the mirror is full except at `room_second`.
        for (room_second, expected_second) in [(None, 52), (Some(5), 12), (Some(11), 13)] {
            let (mut schedule, start) = (RefreshSchedule::default(), Instant::now());
            let next_start = (0..100).find(|&second| {
                let usage = create_usage(Some(second) != room_second);
                let (part_index, applied_index) = if second < 10 { (0, 1) } else { (1, 2) };
                let now = start + Duration::from_secs(second);
                schedule.poll_target(usage, part_index, applied_index, now) == Some(2)
            });
            assert_eq!(next_start, Some(expected_second), "room_second {room_second:?}");
        }
    }

    /// The sizes are those of a relay that left its standalone mirror during such an upload.
    #[test]
    fn first_image_after_a_long_log_does_not_make_the_mirror_full() {
        const MB: u64 = 1_000_000;
        let pack = PackLabel { id: PackId(1), page_count: 2, expired_index: 0, image: None };
        let label = PartLabel { index: 9, pack: Some(pack), ..PartLabel::default() };
        let copies = [SegmentCopy {
            mirror_index: 0,
            segment: SegmentId(1),
            epoch: 1,
            first_index: 1,
            last_index: 9,
            log_bytes: 9000 * MB,
            parts: vec![Part { id: 1, byte_count: 3000 * MB, label }],
            is_damaged: false,
        }];
        let offer = MirrorOffer {
            stored_bytes: 12_000 * MB,
            available_bytes: 7000 * MB,
            ..MirrorOffer::default()
        };
        let sent_bytes = Coverage::compute(&copies, 9).sum_later_pack_bytes(&copies);
        let is_full =
            |part_bytes| CopyUsage::new(&offer, true, 3400 * MB, part_bytes, 9000 * MB).is_full();
        assert!(is_full(0) && !is_full(sent_bytes));
    }

    /// Each step commits, and then may replace one of 16 parts.
    #[test]
    fn copy_stays_within_its_quota_and_service_resumes_after_deletions() {
        for (capacity, write_mib) in [(96, 1), (96, 8), (256, 16), (4096, 3), (4096, 24)] {
            let (mut store, mut log_end, mut parts) = (0, 0, [(0, 0); 16]);
            let (mut schedule, start) = (RefreshSchedule::default(), Instant::now());
            for step in 1..=6000 {
                let (oldest, &(log_start, _)) =
                    parts.iter().enumerate().min_by_key(|part| part.1).unwrap();
                let (part_bytes, log_bytes) =
                    (parts.iter().map(|part| part.1).sum(), log_end - log_start);
                let stored_bytes: u64 = part_bytes + log_bytes;
                let available_bytes = (capacity << 20) - stored_bytes;
                let offer = MirrorOffer { stored_bytes, available_bytes, ..MirrorOffer::default() };
                let usage = CopyUsage::new(&offer, true, store, part_bytes, log_bytes);
                let added_bytes = if usage.is_full() { 0 } else { write_mib << 20 };
                (store, log_end) = (store + added_bytes, log_end + added_bytes + 100_000);
                let mut needed_bytes = added_bytes + 100_000;
                let now = start + Duration::from_millis(100) * step;
                if schedule.poll_target(usage, log_start, log_end, now).is_some() {
                    parts[oldest] = (log_end, store / 16);
                    needed_bytes += store / 16;
                }
                assert!(needed_bytes <= available_bytes, "step {step} at {capacity} MiB");
                if step % 3000 == 0 {
                    assert!(store > (capacity << 20) / 2, "{store} bytes at {capacity} MiB");
                    store = 0;
                }
            }
        }
    }
}
