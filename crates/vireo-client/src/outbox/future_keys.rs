//! Recovery of a profile whose last message key is too far ahead of the home's clock to be saved.

use rusqlite::Connection;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{MessageKey, Timestamp};

use crate::Result;
use crate::profile::outbox::SubmitResult;
use crate::profile::properties::Property;
use crate::profile::sql::{Encoded, Statements};

/// Lowers a future last key to the highest saved key, and returns whether rows may be sealed.
///
/// The home must first have answered every sealed row, because only it knows which are saved.
pub(super) fn lower_future_last_key(database: &Connection, now: Timestamp) -> Result<bool> {
    if MessageKey::load(database)?.unwrap_or_default().timestamp() <= now + MAX_CLOCK_SKEW {
        return Ok(true);
    }
    if !database.query_rows::<(i64,)>("SELECT id FROM outbox_sealed LIMIT 1", [])?.is_empty() {
        return Ok(false);
    }
    let sql = "SELECT result FROM outbox WHERE result IS NOT NULL";
    let results = database.query_rows::<(Encoded<SubmitResult>,)>(sql, [])?;
    let saved_keys = results.into_iter().filter_map(|(Encoded(result),)| Some(result.ok()?.key));
    saved_keys.max().unwrap_or_default().store(database)?;
    Ok(true)
}
