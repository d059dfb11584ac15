//! Reads the routes of a store whose partitions cannot commit, and so answer no query.

use vireo_protocol::{Blob, CommittedRoute};
use vireo_state::{RowSource, ScanLimit};

use super::MAX_ADMIN_ROWS;
use crate::Result;
use crate::store::build_entry_prefix;

/// Returns the newest routes of one page of the accounts of `slot`, and the cursor of the next page.
pub fn read_stored_routes(
    source: &mut impl RowSource,
    slot: u8,
    cursor: &[u8],
) -> Result<(Vec<CommittedRoute>, Option<Blob>)> {
    let limit = ScanLimit::from_row_count(MAX_ADMIN_ROWS);
    let page = build_entry_prefix(slot).scan(source, cursor, limit)?;
    let cursor = page.cursor.as_ref().map(|key| key.to_vec().into());
    let routes = page.decode_rows()?.into_iter().filter_map(|(_, entry)| entry.get_newest_route());
    Ok((routes.collect(), cursor))
}
