//! Reads what a directory repair needs directly from a store, whose partitions may be unable to commit.

use vireo_protocol::directory::RecordDeviceList;
use vireo_protocol::{Blob, CommittedRoute, DeviceList, Signed};
use vireo_state::{RowSource, ScanLimit, decode_row};

use super::MAX_ADMIN_ROWS;
use crate::store::{AccountEntry, build_entry_prefix};

/// Returns the newest routes of one page of the accounts of `slot`, and the cursor of the next page.
pub fn read_stored_routes(
    source: &mut impl RowSource,
    slot: u8,
    cursor: &[u8],
) -> (Vec<CommittedRoute>, Option<Blob>) {
    let (entries, cursor) = read_entries(source, slot, cursor);
    (entries.iter().filter_map(AccountEntry::get_newest_route).collect(), cursor)
}

/// Like [`read_stored_routes`], for the readable device lists of the hosted accounts from which a
/// revocation or a recovery may have removed a device.
pub fn read_reduced_device_lists(
    source: &mut impl RowSource,
    slot: u8,
    cursor: &[u8],
) -> (Vec<Signed<DeviceList>>, Option<Blob>) {
    let (entries, cursor) = read_entries(source, slot, cursor);
    let lists = entries.into_iter().filter_map(|entry| {
        let hosting = entry.hosting?;
        let list = hosting.storage.devices_key().read(source).ok()??;
        let has_revocation = list.devices.iter().any(|device| device.revoked);
        let is_recordable = list.devices.len() <= RecordDeviceList::MAX_DEVICE_COUNT;
        (is_recordable && (has_revocation || hosting.route.incarnation > 1)).then_some(list)
    });
    (lists.collect(), cursor)
}

/// Omits unreadable entries, as the partitions do.
fn read_entries(
    source: &mut impl RowSource,
    slot: u8,
    cursor: &[u8],
) -> (Vec<AccountEntry>, Option<Blob>) {
    let limit = ScanLimit::from_row_count(MAX_ADMIN_ROWS);
    let prefix = build_entry_prefix(slot);
    let page = prefix
        .scan(source, cursor, limit)
        .unwrap_or_else(|_| prefix.scan_readable(source, cursor, limit));
    let cursor = page.cursor.as_ref().map(|key| key.to_vec().into());
    (page.rows.iter().filter_map(|(_, value)| decode_row(value).ok()).collect(), cursor)
}
