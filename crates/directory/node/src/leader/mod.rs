//! The directory's writes during one leadership term.

mod leases;
mod registers;
mod relays;

use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use vireo_directory_client::{Change, Response};
use vireo_protocol::{ApiError, SecretKey};
use vireo_state::State;
use vireo_storage::{Urgency, Writer};

use self::leases::Leases;
pub(crate) use self::registers::prepare_operations;
use crate::DirectoryConfig;
use crate::rows::{CHANGE_SEQUENCE, CHANGES};
use crate::service::create_unavailable_error;

/// The one writer of a term, and the state that a new leader does not inherit.
pub(crate) struct Leader {
    config: Arc<DirectoryConfig>,
    key: SecretKey,
    writer: Writer,
    leases: Leases,
}

/// Queues transactions for the thread that owns the [`Leader`]. Dropping the last clone ends it.
#[derive(Clone)]
pub(crate) struct LeaderHandle(mpsc::Sender<Transaction>);

type Transaction = Box<dyn FnOnce(&mut Leader) + Send>;

impl LeaderHandle {
    pub fn start(
        config: Arc<DirectoryConfig>,
        key: SecretKey,
        mut writer: Writer,
    ) -> Result<(Self, JoinHandle<()>), ApiError> {
        let mut leader = Leader { leases: Leases::new(&mut writer)?, config, key, writer };
        let (sender, mut transactions) = mpsc::channel::<Transaction>(MAX_QUEUED_TRANSACTION_COUNT);
        let thread = tokio::task::spawn_blocking(move || {
            while let Some(transaction) = transactions.blocking_recv() {
                transaction(&mut leader);
            }
        });
        Ok((Self(sender), thread))
    }

    /// Runs `handle_request` atomically. Returns its result, an error too, only once everything
    /// that it read or wrote is durable under confirmed leadership.
    pub async fn run_transaction(
        &self,
        urgency: Urgency,
        handle_request: impl FnOnce(&mut Leader) -> Result<Response, ApiError> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let (reply, result) = oneshot::channel();
        let transaction = move |leader: &mut Leader| {
            let result = handle_request(leader);
            if result.is_err() {
                leader.writer.roll_back();
            }
            leader.writer.commit_with(urgency, move |commit_result| {
                // The client may have disconnected.
                let _ = reply.send(commit_result.map_err(create_unavailable_error).and(result));
            });
        };
        self.0.send(Box::new(transaction)).await.map_err(create_unavailable_error)?;
        result.await.map_err(create_unavailable_error)?
    }
}

impl Leader {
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
const MAX_QUEUED_TRANSACTION_COUNT: usize = 1024;
