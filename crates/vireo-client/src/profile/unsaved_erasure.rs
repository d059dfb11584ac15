//! Completes a deletion for the plaintext that the outbox still needed at that time.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::outbox::{Job, RowId};
use super::properties::Property;
use super::sql::Statements;
use crate::Result;

/// The outbox rows that a deletion concerns.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct DeletedRows {
    /// The messages up to this row are deleted.
    last_message_id: RowId,
    /// The copies and resends up to this row may hold deleted messages.
    last_job_id: RowId,
}

impl Property for DeletedRows {
    const NAME: &'static str = "deleted_rows";
}

impl DeletedRows {
    /// Adds the queued copies and resends, and with `includes_messages` all queued rows.
    pub fn add_queued_rows(database: &Connection, includes_messages: bool) -> Result<()> {
        let sql = "SELECT id FROM outbox_queued ORDER BY id DESC LIMIT 1";
        let Some((last_job_id,)) = database.query_rows(sql, [])?.pop() else { return Ok(()) };
        let stored = Self::load(database)?.unwrap_or_default();
        let last_message_id = if includes_messages { last_job_id } else { stored.last_message_id };
        Self { last_message_id, last_job_id }.store(database)
    }

    /// Returns whether the queued row `id` may hold deleted plaintext.
    pub fn contains_row(self, id: RowId, job: Option<&Job>) -> bool {
        match job {
            None => id <= self.last_message_id,
            Some(Job::Notice(_) | Job::Group(..)) => false,
            Some(_) => id <= self.last_job_id,
        }
    }
}
