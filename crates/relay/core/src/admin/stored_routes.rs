//! Reads what a directory repair needs directly from a store, whose partitions may be unable to commit.

use vireo_protocol::directory::RecordDeviceList;
use vireo_protocol::{AccountClosure, Blob, CommittedRoute, DeviceList, Signed};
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

/// What an account has signed so that a recovery does not undo it.
pub enum RecoveryRecord {
    /// A list from which a revocation or a recovery may have removed a device.
    Devices(Signed<DeviceList>),
    /// The account's closure.
    Closure(Signed<AccountClosure>),
}

/// Like [`read_stored_routes`], for the readable records of the hosted accounts.
pub fn read_recovery_records(
    source: &mut impl RowSource,
    slot: u8,
    cursor: &[u8],
) -> (Vec<RecoveryRecord>, Option<Blob>) {
    let ((entries, cursor), mut records) = (read_entries(source, slot, cursor), Vec::new());
    for hosting in entries.into_iter().filter_map(|entry| entry.hosting) {
        if let Ok(Some(list)) = hosting.storage.devices_key().read(source)
            && list.devices.len() <= RecordDeviceList::MAX_DEVICE_COUNT
            && (hosting.route.incarnation > 1 || list.devices.iter().any(|device| device.revoked))
        {
            records.push(RecoveryRecord::Devices(list));
        }
        if let Ok(Some(header)) = hosting.storage.header_key().read(source)
            && let Some(signature) = header.get_closure_signature()
        {
            let record = AccountClosure { account: hosting.route.account };
            records.push(RecoveryRecord::Closure(Signed { record, signature }));
        }
    }
    (records, cursor)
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
