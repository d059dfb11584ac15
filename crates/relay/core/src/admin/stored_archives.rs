//! Reads the archives of a stopped relay's store.

use bytes::Bytes;
use vireo_protocol::{AccountId, DeviceId};
use vireo_state::{RowSource, ScanLimit};

use super::MAX_ADMIN_ROWS;
use crate::store::{StorageId, build_entry_prefix, parse_field};
use crate::{Result, SLOT_COUNT};

/// Counts the archives with an entry that no device had acknowledged before the recovery.
pub fn count_unread_archives(source: &mut impl RowSource) -> Result<u64> {
    let mut archive_count = 0;
    for slot in 0..SLOT_COUNT as u8 {
        let (prefix, mut cursor) = (build_entry_prefix(slot), Some(Bytes::new()));
        while let Some(after) = cursor {
            let page = prefix.scan(source, &after, ScanLimit::from_row_count(MAX_ADMIN_ROWS))?;
            cursor = page.cursor.clone();
            for (key, entry) in page.decode_rows()? {
                let account = AccountId(parse_field(&key, prefix.len())?);
                for (_, storage) in entry.archives {
                    archive_count += u64::from(has_unread_entries(source, account, storage)?);
                }
            }
        }
    }
    Ok(archive_count)
}

fn has_unread_entries(
    source: &mut impl RowSource,
    account: AccountId,
    storage: StorageId,
) -> Result<bool> {
    let header = storage.header_key().read(source)?.unwrap_or_default();
    let devices = storage.devices_key().read(source)?;
    let device_ids = devices.iter().flat_map(|list| list.iter_active()).map(|device| device.id);
    let mut read_position = header.trimmed_position;
    // The account key's cursor stands for the removed devices.
    for device in device_ids.chain([DeviceId(account.0)]) {
        let cursor = storage.cursor_key(device).read(source)?.unwrap_or_default();
        read_position = read_position.max(cursor.acknowledged_position);
    }
    Ok(read_position < header.last_position)
}
