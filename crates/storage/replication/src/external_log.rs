//! The terms of a single node whose commits something else makes durable, such as its mirrors.

use std::sync::Arc;

use tokio_util::sync::{CancellationToken, DropGuard};
use vireo_state::Migration;
use vireo_storage::CommitQueue;

use crate::migration::run_migrations;
use crate::signals::Signals;
use crate::{ReplicationError, Term};

/// Held by the task that writes the log. Dropping it tells the replica that the task has stopped,
/// with every commit in a checkpoint.
pub struct ExternalLog {
    pub(crate) signals: Arc<Signals>,
    pub(crate) migrations: &'static [Migration],
    pub(crate) stop: CancellationToken,
    pub(crate) _stopped: DropGuard,
}

impl ExternalLog {
    /// Runs the migrations through `queue`, and then starts a term with it.
    pub async fn start_term(&self, queue: &CommitQueue) -> Result<(), ReplicationError> {
        run_migrations(queue, self.migrations).await?.map_err(ReplicationError::from_failure)?;
        self.signals.start_term(Term::new(queue.clone()));
        Ok(())
    }

    /// Ends the current term. The node is not ready until the next.
    pub fn end_term(&self) {
        self.signals.update_status(|status| status.is_ready = false);
        self.signals.end_term();
    }

    /// Returns the token that a shutdown or a conversion to a group cancels.
    pub fn stop_token(&self) -> &CancellationToken {
        &self.stop
    }
}
