//! Which mirrors get images, and when. See `journal/mirror-copy-format-3.md`.

use vireo_protocol::mirror::MirrorOffer;

use crate::{Coverage, SegmentCopy};

/// Returns whether the mirror of `offer` can hold two images that share no file, as after a sweep.
/// Parts of rows need less, because they are replaced one at a time.
///
/// A copy that has an image changes to rows only while those still fit beside it.
pub fn has_room_for_images(coverage: &Coverage, offer: &MirrorOffer, store_bytes: u64) -> bool {
    let capacity = offer.stored_bytes.saturating_add(offer.available_bytes);
    let fits = |ratio: f64| capacity as f64 >= store_bytes as f64 * ratio + 2.0 * SHORT_LOG_BYTES;
    let row_parts = coverage.parts.iter().filter(|(_, part)| part.label.pack.is_none());
    let row_bytes = row_parts.map(|(_, part)| part.byte_count).fold(0, u64::saturating_add);
    let growth_bytes = ((store_bytes as f64 * MAX_ROW_RATIO) as u64).saturating_sub(row_bytes);
    match coverage.iterate_packs().next() {
        Some(_) if coverage.is_complete && offer.available_bytes <= growth_bytes => true,
        Some(_) => fits(MIN_CAPACITY_RATIO),
        None => fits(INITIAL_CAPACITY_RATIO),
    }
}

/// Returns `None` unless the complete `coverage` needs an image of a later checkpoint. Otherwise it
/// returns how overdue that is: 0 if it may proceed slowly, and 1 or more if it must not pause.
///
/// The image is due once the log has paid for it. It is due earlier if `offer` leaves no room for
/// a longer log, or if a restore would replay too much, which it does not if the relay `has_image_mirror`.
pub fn compute_image_lag(
    coverage: &Coverage,
    copies: &[SegmentCopy],
    offer: &MirrorOffer,
    store_bytes: u64,
    has_image_mirror: bool,
) -> Option<f64> {
    let (log_bytes, store_bytes) = (coverage.sum_needed_bytes(copies).1 as f64, store_bytes as f64);
    let capacity = offer.stored_bytes.saturating_add(offer.available_bytes) as f64;
    // The next image may share no file, and a mirror that is three quarters full causes a warning.
    let min_available_bytes = (1.5 * store_bytes + SHORT_LOG_BYTES).max(capacity / 3.0);
    let fitting_log_bytes = log_bytes + offer.available_bytes as f64 - min_available_bytes;
    let max_log_bytes = (store_bytes * LOG_RATIO)
        .min(fitting_log_bytes.max(SHORT_LOG_BYTES))
        .min(if has_image_mirror { f64::MAX } else { MAX_REPLAYED_BYTES })
        .max(MIN_LOG_BYTES);
    let newest_part =
        coverage.parts.iter().map(|(_, part)| &part.label).max_by_key(|label| label.index);
    let former_bytes = newest_part.map_or(0, |label| label.store_bytes);
    let has_shrunk = former_bytes as f64 > store_bytes * MAX_SHRINK_RATIO + MIN_LOG_BYTES;
    (log_bytes > max_log_bytes || has_shrunk).then(|| (log_bytes - max_log_bytes) / SHORT_LOG_BYTES)
}

/// Like [`compute_image_lag`], for an image mirror whose image precedes `log_bytes` of commits, and
/// lacks `unsent_bytes` of the store's files.
pub fn compute_image_mirror_lag(log_bytes: u64, unsent_bytes: u64) -> Option<f64> {
    let ratio = (log_bytes as f64 / SHORT_LOG_BYTES).max(unsent_bytes as f64 / MAX_UNSENT_BYTES);
    (ratio > 1.0).then_some(2.0 * (ratio - 1.0))
}

/// Returns the room that a new image mirror must offer. It must be able to take the commits too.
pub fn compute_image_mirror_capacity(store_bytes: u64) -> u64 {
    (store_bytes as f64 * INITIAL_CAPACITY_RATIO + 2.0 * SHORT_LOG_BYTES) as u64
}

/// Returns whether the present image mirror may stay. A draining one offers nothing.
pub fn has_room_as_image_mirror(offer: &MirrorOffer, store_bytes: u64) -> bool {
    let capacity = offer.stored_bytes.saturating_add(offer.available_bytes);
    offer.available_bytes > 0 && capacity as f64 >= store_bytes as f64 * MIN_CAPACITY_RATIO
}

/// The log that a restore from an image mirror replays before it serves, in about a second.
const SHORT_LOG_BYTES: f64 = (256 << 20) as f64;
/// The same without an image mirror. It pays for the largest store that has none by default.
const MAX_REPLAYED_BYTES: f64 = SHORT_LOG_BYTES * LOG_RATIO;
/// Commits wait for these bytes after the loss of the mirror's disk.
const MAX_UNSENT_BYTES: f64 = (192 << 20) as f64;
/// Less than this is not worth a new image.
const MIN_LOG_BYTES: f64 = (32 << 20) as f64;
/// An image that shares no file with the last then adds a fifth to the commits.
const LOG_RATIO: f64 = 5.0;
/// Rows lack the tables' prefix compression.
const MAX_ROW_RATIO: f64 = 1.4;
/// Above the ratio by which a sweep shrinks a store of steady size.
const MAX_SHRINK_RATIO: f64 = 2.0;
/// The packs of an image have up to half as many deleted bytes as live ones, and the next may share none.
const MIN_CAPACITY_RATIO: f64 = 2.75;
/// Higher, so that a copy does not change back and forth.
const INITIAL_CAPACITY_RATIO: f64 = 3.0;

#[cfg(test)]
mod tests {
    use vireo_protocol::mirror::SegmentId;

    use super::*;
    use crate::{PackId, PackLabel, Part, PartLabel};

    const GIB: u64 = 1 << 30;

    /// Returns a complete copy of a store of 10 GiB.
    fn create_copies(has_image: bool, log_bytes: u64) -> [SegmentCopy; 1] {
        let pack =
            PackLabel { id: PackId(1), page_count: 2, expired_index: 0, image: Some(Vec::new()) };
        let label = PartLabel {
            index: 5,
            store_bytes: 10 * GIB,
            pack: has_image.then_some(pack),
            ..PartLabel::default()
        };
        let parts = vec![Part { id: 1, byte_count: 10 * GIB, label }];
        [SegmentCopy {
            mirror_index: 0,
            segment: SegmentId(1),
            epoch: 1,
            first_index: 6,
            last_index: 9,
            log_bytes,
            parts,
            is_damaged: false,
        }]
    }

    #[test]
    fn copy_changes_to_rows_only_below_the_lower_ratio_and_while_they_fit() {
        for (has_image, available_gib, expected) in [
            (false, 21, true),
            (false, 20, false),
            (true, 20, true),
            (true, 17, false),
            (true, 13, true),
            (true, 0, true),
        ] {
            let copies = create_copies(has_image, 0);
            let offer = MirrorOffer {
                stored_bytes: 10 * GIB,
                available_bytes: available_gib * GIB,
                ..MirrorOffer::default()
            };
            let has_room = has_room_for_images(&Coverage::compute(&copies, 9), &offer, 10 * GIB);
            assert_eq!(has_room, expected, "{has_image} {available_gib}");
        }
    }

    /// Commits 64 GiB in steps of 4 MiB, to a store of `compute_store_bytes(committed bytes)` whose images
    /// share no file. Returns the bytes of images for each byte of commits, and the longest log.
    fn simulate_images(
        compute_store_bytes: impl Fn(u64) -> u64,
        capacity: u64,
        has_image_mirror: bool,
    ) -> (f64, u64) {
        let (mut copies, mut sent_bytes, mut peak_log_bytes) = (create_copies(true, 0), 0, 0);
        copies[0].parts[0].label.store_bytes = 0;
        for commit_bytes in (0..64 * GIB).step_by(4 << 20) {
            let store_bytes = compute_store_bytes(commit_bytes);
            copies[0].log_bytes += 4 << 20;
            peak_log_bytes = peak_log_bytes.max(copies[0].log_bytes);
            let stored_bytes = copies[0].log_bytes + copies[0].parts[0].label.store_bytes;
            let available_bytes = capacity - stored_bytes;
            let offer = MirrorOffer { stored_bytes, available_bytes, ..MirrorOffer::default() };
            let coverage = Coverage::compute(&copies, 9);
            if compute_image_lag(&coverage, &copies, &offer, store_bytes, has_image_mirror)
                .is_some()
            {
                assert!(
                    store_bytes <= available_bytes,
                    "an image of {store_bytes} bytes does not fit"
                );
                (copies[0].log_bytes, copies[0].parts[0].label.store_bytes) = (0, store_bytes);
                sent_bytes += store_bytes;
            }
        }
        (sent_bytes as f64 / (64 * GIB) as f64, peak_log_bytes)
    }

    #[test]
    fn images_add_a_fifth_to_the_commits_on_a_mirror_with_room() {
        for max_store_mib in [1, 10, 100, 256, 257, 2000, 10_000, 1_000_000] {
            let has_image_mirror = max_store_mib > 256;
            let grow_store = |commit_bytes: u64| (commit_bytes / 2).min(max_store_mib << 20);
            // A sweep removes a third of the store.
            let sweep_store =
                |commit_bytes| grow_store(commit_bytes) / 6 * (4 + commit_bytes / GIB % 3);
            for (share, peak_log_bytes) in [
                simulate_images(grow_store, 1 << 50, has_image_mirror),
                simulate_images(sweep_store, 1 << 50, has_image_mirror),
            ] {
                assert!(share <= 0.2, "{max_store_mib} MiB: {share}");
                assert!(has_image_mirror || peak_log_bytes <= 1284 << 20, "{peak_log_bytes}");
            }
        }
    }

    #[test]
    fn log_is_bounded_by_the_replay_without_an_image_mirror_and_by_the_room_with_one() {
        let (_, peak_log_bytes) = simulate_images(|_| 10 * GIB, 1 << 50, false);
        assert_eq!(peak_log_bytes, 1284 << 20);
        let capacity = compute_image_mirror_capacity(10 * GIB);
        let (_, peak_log_bytes) = simulate_images(|_| 10 * GIB, capacity, true);
        assert!(peak_log_bytes < capacity / 3 * 2, "{peak_log_bytes}");
    }

    #[test]
    fn image_is_due_once_the_store_has_shrunk_by_half() {
        let copies = create_copies(true, 1 << 20);
        let offer = MirrorOffer { available_bytes: 100 * GIB, ..MirrorOffer::default() };
        for (store_gib, is_due) in [(5, false), (4, true)] {
            let coverage = Coverage::compute(&copies, 9);
            let lag = compute_image_lag(&coverage, &copies, &offer, store_gib * GIB, true);
            assert_eq!(lag.is_some(), is_due, "{store_gib} GiB");
        }
    }
}
