//! Turns the groups of a term's commit queue into log entries.

#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use openraft::ReadPolicy;
use openraft::impls::ProgressResponder;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use vireo_storage::{CommitError, CommitQueue};

use crate::ReplicationError;
use crate::running::RunningNode;
use crate::types::{Payload, Vote};

/// Resolves to `false` if the outcome of a group is unknown, which must end the term.
type Confirmation<'a> = BoxFuture<'a, bool>;

/// Commits groups in order, until `queue` is closed or the leader of `vote` loses leadership.
pub(crate) async fn commit_groups(
    running: &RunningNode,
    vote: Vote,
    queue: &CommitQueue,
) -> Result<(), ReplicationError> {
    let permits = tokio::sync::Semaphore::new(tune!("X_GC", 4));
    let (sender, mut receiver) = mpsc::channel(MAX_UNCONFIRMED_GROUP_COUNT);
    let propose_groups = async {
        loop {
            let permit = permits.acquire().await;
            let Some((payload, group)) = take_group(queue.clone()).await? else { return Ok(()) };
            let is_small = payload.len() < tune!("X_OV", MIN_OVERLAPPED_GROUP_BYTES >> 10) << 10;
            let confirmation = match payload.is_empty() {
                true => confirm_leadership(running, vote).map(|()| true).boxed(),
                false => append_payload(running, vote, payload).await?,
            };
            _ = sender.send((confirmation, group, permit)).await;
            if is_small {
                // Waits for every confirmation, so that more commits share the next fsync.
                drop(permits.acquire_many(tune!("X_GC", 4) as u32).await);
            }
        }
    };
    let complete_groups = async {
        while let Some((confirmation, mut group, _permit)) = receiver.recv().await
            && confirmation.await
        {
            group.complete_with(Ok(()));
        }
    };
    tokio::select! {
        result = propose_groups => result,
        () = complete_groups => Ok(()),
    }
}

async fn take_group(queue: CommitQueue) -> Result<Option<(Bytes, GroupGuard)>, ReplicationError> {
    let take = move || {
        queue.take_group().map(|group| {
            (
                if tune!("X_LZ", 0) == 1 && !group.payload().is_empty() {
                    let mut v = lz4_flex::block::compress_prepend_size(group.payload());
                    v.shrink_to_fit();
                    Bytes::from(v)
                } else {
                    group.payload().clone()
                },
                GroupGuard(Some(group)),
            )
        })
    };
    spawn_blocking(take).await.map_err(ReplicationError::from_failure)
}

/// Returns once `payload` is in the log. Only then may the next be proposed: a leader whose lease
/// lapses briefly refuses one proposal and accepts the next.
async fn append_payload(
    running: &RunningNode,
    vote: Vote,
    payload: Bytes,
) -> Result<Confirmation<'static>, ReplicationError> {
    let mut appends = running.log.subscribe_payload_appends();
    loop {
        let (responder, mut completion) = ProgressResponder::complete_only();
        let write = running.raft.write(Payload(payload.clone()));
        let result = write.with_leader(vote.leader_id).responder(responder).await;
        result.map_err(ReplicationError::from_failure)?;
        // Any other payload is from a later leader, and then every proposal with `vote` is refused.
        tokio::select! {
            biased;
            _ = appends.changed() => {
                return Ok(completion.map(|result| matches!(result, Ok(Ok(_)))).boxed());
            }
            result = &mut completion => match result {
                Ok(Ok(_)) => return Ok(std::future::ready(true).boxed()),
                _ => tokio::time::sleep(RETRY_DELAY).await,
            },
        }
    }
}

async fn confirm_leadership(running: &RunningNode, vote: Vote) {
    loop {
        let result = running.raft.ensure_linearizable(ReadPolicy::ReadIndex).await;
        if result.is_ok_and(|read| *read.committed_leader_id() == vote.leader_id) {
            return;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Fails the group in flight when the term's future is dropped.
struct GroupGuard(Option<vireo_storage::Group>);

impl GroupGuard {
    fn complete_with(&mut self, result: Result<(), CommitError>) {
        if let Some(group) = self.0.take() {
            group.complete(result);
        }
    }
}

impl Drop for GroupGuard {
    fn drop(&mut self) {
        self.complete_with(Err(CommitError::NotLeader));
    }
}

/// With one, throughput would be limited to one group, about 2 MiB, per round trip.
const MAX_UNCONFIRMED_GROUP_COUNT: usize = 4;
const MIN_OVERLAPPED_GROUP_BYTES: usize = 1 << 20;
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(5);
