//! The directory's writes during one leadership term.

mod leases;
mod registers;
mod relays;

use std::sync::Arc;

use vireo_directory_client::{Change, Response};
use vireo_protocol::{ApiError, SecretKey};
use vireo_state::State;
use vireo_storage::{Ticket, Urgency, Writer};

use self::leases::Leases;
pub(crate) use self::registers::prepare_operations;
use crate::DirectoryConfig;
use crate::rows::{CHANGE_SEQUENCE, CHANGES};

/// The one writer of a term, and the state that a new leader does not inherit.
pub(crate) struct Leader {
    config: Arc<DirectoryConfig>,
    key: SecretKey,
    writer: Writer,
    leases: Leases,
}

impl Leader {
    pub fn new(
        config: Arc<DirectoryConfig>,
        key: SecretKey,
        mut writer: Writer,
    ) -> Result<Self, ApiError> {
        Ok(Self { leases: Leases::new(&mut writer)?, config, key, writer })
    }

    /// Runs `handle_request` atomically. Its result, an error too, holds once the ticket resolves.
    pub fn run_transaction(
        &mut self,
        urgency: Urgency,
        handle_request: impl FnOnce(&mut Self) -> Result<Response, ApiError>,
    ) -> (Result<Response, ApiError>, Ticket) {
        let result = handle_request(self);
        if result.is_err() {
            self.writer.roll_back();
        }
        (result, self.writer.commit(urgency))
    }

    fn append_change(&mut self, change: Change) -> Result<(), ApiError> {
        let sequence = CHANGE_SEQUENCE.get(&mut self.writer, &[])?.unwrap_or(0) + 1;
        CHANGES.insert(&mut self.writer, &sequence.to_be_bytes(), &change);
        CHANGE_SEQUENCE.put(&mut self.writer, &[], &sequence);
        if sequence > RETAINED_CHANGE_COUNT {
            CHANGES.delete(&mut self.writer, &(sequence - RETAINED_CHANGE_COUNT).to_be_bytes());
        }
        Ok(())
    }
}

/// Over an hour of moves during a shutdown. A reader that is further behind relies on redirects.
const RETAINED_CHANGE_COUNT: u64 = 1 << 18;
