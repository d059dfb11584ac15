//! Reads the archives of a stopped relay's store.

use bytes::Bytes;
use vireo_protocol::{AccountId, DeviceId, Route};
use vireo_state::{RowSource, ScanLimit};

use super::MAX_ADMIN_ROWS;
use crate::store::{Stage, StorageId, build_entry_prefix, parse_field};
use crate::{Result, SLOT_COUNT};

/// The timelines with an entry that no device has acknowledged.
#[derive(Debug, Default)]
pub struct UnreadTimelines {
    /// The number of such archives, and of such imports whose move is undecided.
    pub archive_count: usize,
    /// The routes of such hosted accounts, which may have been recovered since the relay stopped.
    pub hosted_routes: Vec<Route>,
}

/// Scans all accounts of the store.
pub fn find_unread_timelines(source: &mut impl RowSource) -> Result<UnreadTimelines> {
    let mut timelines = UnreadTimelines::default();
    for slot in 0..SLOT_COUNT as u8 {
        let (prefix, mut cursor) = (build_entry_prefix(slot), Some(Bytes::new()));
        while let Some(after) = cursor {
            let page = prefix.scan(source, &after, ScanLimit::from_row_count(MAX_ADMIN_ROWS))?;
            cursor = page.cursor.clone();
            for (key, entry) in page.decode_rows()? {
                let account = AccountId(parse_field(&key, prefix.len())?);
                // The source may have deleted its copy of a complete import.
                let import = (entry.pending.as_deref())
                    .filter(|pending| matches!(pending.stage, Stage::Imported(_)))
                    .and_then(|pending| pending.storage);
                for storage in entry.archives.iter().map(|&(_, storage)| storage).chain(import) {
                    timelines.archive_count +=
                        usize::from(has_unread_entries(source, account, storage)?);
                }
                if let Some(hosting) = entry.hosting
                    && has_unread_entries(source, account, hosting.storage)?
                {
                    timelines.hosted_routes.push(hosting.route.route);
                }
            }
        }
    }
    Ok(timelines)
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
