//! The progress of the scan for requests, which runs ahead of the history.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::Cursor;

use super::history::load_cursor;
use super::properties::Property;
use crate::Result;
use crate::entry::START_CURSOR;

/// Returns the last entry that a scan has passed.
pub(crate) fn load_scanned_cursor(database: &Connection) -> Result<Cursor> {
    Ok(Scanned::load(database)?.map_or(START_CURSOR, |scanned| scanned.0))
}

/// Returns the entry up to which every request is answered.
pub(crate) fn load_scan_start(database: &Connection) -> Result<Cursor> {
    Ok(load_scanned_cursor(database)?.max(load_cursor(database)?))
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Scanned(pub Cursor);

impl Property for Scanned {
    const NAME: &'static str = "scanned";
}
