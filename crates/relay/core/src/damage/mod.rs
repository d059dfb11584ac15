//! Reads that continue although some data is unreadable.

mod scan;
mod timeline;

use vireo_state::ReadError;

pub(crate) use self::timeline::UnreadableRow;
use crate::transaction::Transaction;
use crate::{Output, Result};

impl Transaction<'_> {
    /// Reports a failed read that the caller continues after. Returns `error` if it is a cache miss,
    /// after which no caller may continue.
    pub fn report_damage(&mut self, error: ReadError) -> Result {
        if error == ReadError::NotCached {
            return Err(error);
        }
        self.outputs.push(Output::Damage(error));
        self.deferred.needs_read_retry = true;
        Ok(())
    }
}

/// Returns none if `result` failed because of damage. A cache miss stays an error.
pub(crate) fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(ReadError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
