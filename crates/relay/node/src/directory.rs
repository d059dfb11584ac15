//! Batched requests to the directory.

use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use vireo_core::{AdminQuery, Input, LookupResult, REFRESH_LOOKUP_ID, get_partition_index};
use vireo_protocol::directory::{AbortMoveTo, Consistency, MAX_OPERATION_COUNT, RegisterOnlyRoute};
use vireo_protocol::limits::MAX_LOOKUP_ACCOUNTS;
use vireo_protocol::{AccountId, ErrorCode, RegisterOperation, RelayId};

use crate::Leader;
use crate::partition::Completion;

impl Leader {
    /// Lookups that need the directory's leader have their own queue, so that they delay no others.
    pub(crate) async fn send_lookups(self: Arc<Self>, receiver: Receiver<(u64, AccountId)>) {
        let (sender, confirmations) = channel(receiver.max_capacity());
        let read_at_any_node = |lookups| self.look_up_batch(lookups, Some(&sender));
        let read_at_leader = |lookups| self.look_up_batch(lookups, None);
        tokio::join!(
            process_batches(receiver, MAX_LOOKUP_ACCOUNTS, read_at_any_node),
            process_batches(confirmations, MAX_LOOKUP_ACCOUNTS, read_at_leader),
        );
    }

    /// Spares each partition the timeout of its first lookup if this process has continued an earlier
    /// lease, and no directory node has answered it.
    pub(crate) fn report_directory_outage(&self) {
        if self.relay.lease.has_held_lease() && self.relay.directory.get_last_status().is_none() {
            let (lookup_id, account) = (REFRESH_LOOKUP_ID, AccountId([0; 32]));
            for queue in &self.input_queues {
                let input = Input::LookedUp { lookup_id, account, result: LookupResult::Failed };
                queue.push_input(input, Completion::None);
            }
        }
    }

    pub(crate) async fn send_operations(self: Arc<Self>, receiver: Receiver<RegisterOperation>) {
        process_batches(receiver, MAX_OPERATION_COUNT, |operations| self.apply_batch(operations))
            .await;
    }

    /// With `confirmations`, it reads at any node, and queues absent and superseded routes there.
    async fn look_up_batch(
        &self,
        mut lookups: Vec<(u64, AccountId)>,
        confirmations: Option<&Sender<(u64, AccountId)>>,
    ) {
        lookups.sort_unstable_by_key(|(lookup_id, account)| (*account, *lookup_id));
        lookups.dedup();
        let groups: Vec<&[(u64, AccountId)]> =
            lookups.chunk_by(|first, second| first.1 == second.1).collect();
        let accounts: Vec<AccountId> = groups.iter().map(|group| group[0].1).collect();
        let mut consistency = Consistency::Linearizable;
        if confirmations.is_some() {
            consistency = Consistency::Stale;
            self.relay.metrics.route_lookups.inc_by(accounts.len() as u64);
        }
        let results = match self.relay.directory.read_routes(&accounts, consistency).await {
            Ok(routes) => routes
                .into_iter()
                .map(|route| route.map_or(LookupResult::NotFound, LookupResult::Found))
                .collect(),
            Err(_) => vec![LookupResult::Failed; accounts.len()],
        };
        for (group, result) in groups.into_iter().zip(results) {
            let needs_leader = match result {
                LookupResult::Found(route) => self.relay.routes.is_superseded(&route),
                LookupResult::NotFound => true,
                LookupResult::Failed => false,
            };
            for &(lookup_id, account) in group {
                if let Some(confirmations) = confirmations.filter(|_| needs_leader) {
                    // The partition repeats a lookup that a full queue drops.
                    let _ = confirmations.try_send((lookup_id, account));
                    continue;
                }
                let input = Input::LookedUp { lookup_id, account, result };
                if lookup_id == REFRESH_LOOKUP_ID {
                    // No partition waits for a refresh, so their verification is spread over all.
                    self.input_queues[get_partition_index(account, self.input_queues.len())]
                        .push_input(input, Completion::None);
                } else {
                    self.send_input(input, Completion::None);
                }
            }
        }
    }

    async fn apply_batch(&self, operations: Vec<RegisterOperation>) {
        let results = match self.relay.directory.apply_operations(&operations).await {
            Ok(results) => results,
            Err(error) => {
                return tracing::warn!(%error, "registrations and moves wait for the directory");
            }
        };
        let mut repetitions = Vec::new();
        for (operation, result) in operations.iter().zip(results) {
            let account = operation.account();
            match result {
                Err(error) if error.code == ErrorCode::Unavailable => {
                    repetitions.push(self.repeat_with_statement(*operation))
                }
                Ok(register) => {
                    self.send_input(Input::Register { account, register }, Completion::None)
                }
                Err(error) => {
                    tracing::warn!(%account, %error, "the directory refused an operation")
                }
            }
        }
        join_all(repetitions).await;
    }

    /// Repeats an operation that the directory has refused because it may lack decisions, with what this relay
    /// knows about it. The partition repeats any operation that stays unanswered.
    async fn repeat_with_statement(&self, operation: RegisterOperation) -> Option<()> {
        let (account, directory) = (operation.account(), &self.relay.directory);
        let result = match operation {
            RegisterOperation::Create(route)
                if self.relay.only_first_routes.contains_key(&account) =>
            {
                directory.execute_request(RegisterOnlyRoute(route)).await
            }
            RegisterOperation::AbortMove { rank, fence_epoch, .. } => {
                // A later fence has a higher epoch, in which this request has no effect.
                let destination = self.find_fence_destination(account).await?;
                directory
                    .execute_request(AbortMoveTo { account, rank, fence_epoch, destination })
                    .await
            }
            _ => return None,
        };
        self.send_input(
            Input::Register { account, register: result.ok()?.ok()? },
            Completion::None,
        );
        Some(())
    }

    async fn find_fence_destination(&self, account: AccountId) -> Option<RelayId> {
        let index = get_partition_index(account, self.input_queues.len());
        let answer = self.query_partition(index, AdminQuery::GetAccount(account)).await.ok()?;
        answer.into_accounts().ok()?.pop()?.fence_destination
    }
}

/// Processes whatever has accumulated while earlier batches were in progress.
pub(crate) async fn process_batches<T, F: Future<Output = ()>>(
    mut receiver: Receiver<T>,
    max_batch_length: usize,
    process: impl FnMut(Vec<T>) -> F,
) {
    let batches = stream::poll_fn(move |context| {
        let mut batch = Vec::new();
        receiver
            .poll_recv_many(context, &mut batch, max_batch_length)
            .map(|length| (length > 0).then_some(batch))
    });
    batches.for_each_concurrent(MAX_CONCURRENT_BATCHES, process).await;
}

/// Few, so that batches grow when the directory is slow. A request waits a quarter of a round trip.
const MAX_CONCURRENT_BATCHES: usize = 4;
