//! Turns the groups of a term's commit queue into log entries.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use openraft::ReadPolicy;
use openraft::impls::ProgressResponder;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use vireo_storage::{CommitError, CommitQueue, MIN_OVERLAPPED_BYTES};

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
    let permits = tokio::sync::Semaphore::new(MAX_UNCONFIRMED_GROUP_COUNT);
    let (sender, mut receiver) = mpsc::channel(MAX_UNCONFIRMED_GROUP_COUNT);
    let propose_groups = async {
        loop {
            let permit = permits.acquire().await;
            let Some((payload, group)) = take_group(queue.clone()).await? else { return Ok(()) };
            let confirmation = match payload.is_empty() {
                true => confirm_leadership(running, vote).map(|()| true).boxed(),
                false => append_payload(running, vote, payload).await?,
            };
            _ = sender.send((confirmation, group, permit)).await;
            // A small group waits for every confirmation, so that more commits share the next fsync.
            while queue.get_queued_bytes() < MIN_OVERLAPPED_BYTES {
                let all_permits = permits.acquire_many(MAX_UNCONFIRMED_GROUP_COUNT as u32);
                if tokio::time::timeout(QUEUE_POLL_INTERVAL, all_permits).await.is_ok() {
                    break;
                }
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
    let take =
        move || queue.take_group().map(|group| (group.payload().clone(), GroupGuard(Some(group))));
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

/// With one, a commit would wait for the previous group's round trip and sync before its own. Groups
/// are 4 ms apart, so this many cover 32 ms.
const MAX_UNCONFIRMED_GROUP_COUNT: usize = 8;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(3);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(5);

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use openraft::LogIdOptionExt;
    use vireo_state::{Keyspace, State};
    use vireo_storage::Urgency;

    use super::*;
    use crate::leadership::QueueGuard;
    use crate::membership::commit_barrier;
    use crate::test_node::{TIMEOUT, list_voters, start_node};

    #[tokio::test]
    async fn groups_refused_during_a_lapsed_lease_commit_once_and_in_order_after_its_renewal() {
        // Without heartbeats, the lease lapses while the leader is idle.
        let config = openraft::Config { enable_heartbeat: false, ..Default::default() };
        let (_directory, database, running) = start_node(config).await;
        running.raft.initialize(list_voters()).await.unwrap();
        running.wait_until(|metrics| metrics.last_applied.index() >= Some(1)).await.unwrap();
        let lease_duration = Duration::from_millis(running.raft.config().election_timeout_max);
        while commit_barrier(&running).await.is_ok() {
            tokio::time::sleep(lease_duration).await;
        }
        let first_index = running.log.get_last_log_id().next_index();

        let queue = CommitQueue::new(&database);
        let _guard = QueueGuard(queue.clone());
        let mut writer = queue.create_writer();
        // Each commit is a group that may overlap, and overwrites the empty row of its predecessor.
        let tickets = [0, 1, 2].map(|key| {
            writer.put(Keyspace::Queues, &[key], vec![key; 2 << 20].into());
            writer.put(Keyspace::Queues, &[key + 1], "".into());
            writer.commit(Urgency::Immediate)
        });
        let renew_lease = async {
            tokio::time::sleep(RETRY_DELAY * 20).await;
            assert_eq!(running.log.get_last_log_id().next_index(), first_index);
            running.raft.runtime_config().heartbeat(true);
            tokio::time::timeout(TIMEOUT, join_all(tickets)).await.unwrap()
        };
        tokio::select! {
            results = renew_lease => assert_eq!(results, vec![Ok(()); 3]),
            result = commit_groups(&running, running.get_metrics().vote, &queue) => {
                panic!("the term ended with {result:?}");
            }
        }
        assert_eq!(running.log.get_last_log_id().next_index(), first_index + 3);
        for key in 0..3 {
            let value = database.reader().get(Keyspace::Queues, &[key]).unwrap().unwrap();
            assert_eq!(value.first(), Some(&key));
        }
    }
}
