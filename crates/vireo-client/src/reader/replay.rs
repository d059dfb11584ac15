//! What a restored profile did with the entries that it reads a second time.

use std::collections::BTreeSet;

use vireo_protocol::Cursor;

pub(crate) struct Replay {
    /// This device's position at its home. Only a restored profile lacks entries up to it.
    pub acknowledged: Cursor,
    /// At most one for each entry that the home retains.
    pub unshown: BTreeSet<Cursor>,
}

/// What the device did with a message before its profile was restored.
#[derive(Clone, Copy)]
pub(super) enum EarlierResult {
    Shown,
    Requested,
}

impl Replay {
    /// Returns `None` if the device has not acknowledged the entry at `cursor`.
    pub(super) fn get_earlier_result(&self, cursor: Cursor) -> Option<EarlierResult> {
        if !has_reached(self.acknowledged, cursor) {
            None
        } else if self.unshown.contains(&cursor) {
            Some(EarlierResult::Requested)
        } else {
            Some(EarlierResult::Shown)
        }
    }
}

/// Returns whether a reader at `cursor` has passed `entry` within its incarnation.
pub(super) fn has_reached(cursor: Cursor, entry: Cursor) -> bool {
    entry.incarnation == cursor.incarnation && entry <= cursor
}
