//! Which mirrors get images, and when. See `journal/mirror-copy-format-3.md`.

use vireo_protocol::mirror::MirrorOffer;

use crate::{Coverage, SegmentCopy};

/// Returns whether the mirror of `offer` can hold two images that share no file, as after a sweep.
/// Parts of rows need less, because they are replaced one at a time.
///
/// A copy that has an image changes to rows only while those still fit beside it.
pub fn has_room_for_images(coverage: &Coverage, offer: &MirrorOffer, store_bytes: u64) -> bool {
    let capacity = offer.stored_bytes.saturating_add(offer.available_bytes);
    let fits = |ratio: f64| capacity as f64 >= store_bytes as f64 * ratio + 2.0 * MAX_LOG_BYTES;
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
pub fn compute_image_lag(
    coverage: &Coverage,
    copies: &[SegmentCopy],
    store_bytes: u64,
) -> Option<f64> {
    let (_, log_bytes) = coverage.sum_needed_bytes(copies);
    let max_log_bytes = (store_bytes as f64 * LOG_RATIO).clamp(MIN_LOG_BYTES, MAX_LOG_BYTES);
    let newest_part =
        coverage.parts.iter().map(|(_, part)| &part.label).max_by_key(|label| label.index);
    let former_bytes = newest_part.map_or(0, |label| label.store_bytes);
    let has_shrunk = former_bytes as f64 > store_bytes as f64 * MAX_SHRINK_RATIO + MIN_LOG_BYTES;
    (log_bytes as f64 > max_log_bytes || has_shrunk).then(|| log_bytes as f64 / MAX_LOG_BYTES - 1.0)
}

/// A restore replays the log before it serves, so this bounds its outage.
const MAX_LOG_BYTES: f64 = (256 << 20) as f64;
/// Less than this is not worth a new image.
const MIN_LOG_BYTES: f64 = (32 << 20) as f64;
/// An image of a small store shares few files with the last, so it adds a third to the commits at most.
const LOG_RATIO: f64 = 3.0;
/// Rows lack the tables' prefix compression.
const MAX_ROW_RATIO: f64 = 1.4;
const MAX_SHRINK_RATIO: f64 = 1.2;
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

    #[test]
    fn image_is_due_after_a_bounded_log_or_once_the_store_has_shrunk() {
        for (log_mib, store_gib, is_due) in
            [(256, 10, false), (257, 10, true), (257, 1000, true), (1, 8, true)]
        {
            let copies = create_copies(true, log_mib << 20);
            let lag = compute_image_lag(&Coverage::compute(&copies, 9), &copies, store_gib * GIB);
            assert_eq!(lag.is_some(), is_due, "{log_mib} {store_gib}");
        }
    }
}
