//! Runs the drain during a term.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::drain::{DrainHost, Tier};
use futures_util::future::BoxFuture;
use vireo_core::{AdminQuery, AdminResponse, Statistics};
use vireo_protocol::{ApiError, RelayId};
use vireo_storage::Writer;

use crate::Leader;

pub(crate) async fn run_drain(leader: Arc<Leader>, writer: Writer) {
    leader.relay.drain.run_term(&LeaderDrainHost(&leader), writer).await
}

pub(crate) struct LeaderDrainHost<'a>(pub &'a Arc<Leader>);

impl DrainHost for LeaderDrainHost<'_> {
    fn partition_count(&self) -> usize {
        self.0.partition_count()
    }

    async fn query_partition(
        &self,
        index: usize,
        query: AdminQuery,
    ) -> Result<AdminResponse, ApiError> {
        self.0.query_partition(index, query).await
    }

    async fn collect_statistics(&self) -> Result<Statistics, ApiError> {
        self.0.collect_statistics().await
    }

    async fn close_relay(&self) -> Result<(), ApiError> {
        self.0.relay.directory.close_relay().await?;
        Ok(self.0.relay.descriptors.load_all().await?)
    }

    fn list_destinations(&self) -> Option<Vec<RelayId>> {
        let descriptors = &self.0.relay.descriptors;
        let mut relays = descriptors.list_open_relays();
        relays.retain(|&relay| !self.0.is_relay_blocked(relay));
        descriptors.is_closing(self.0.relay.id).then_some(relays)
    }

    fn list_successors(&self) -> Vec<RelayId> {
        let cells =
            self.0.relay.fleet.get_record().into_iter().flat_map(|record| record.record.cells);
        let mut successors = self.0.relay.settings.get_config().drain.successors.clone();
        successors.extend(cells.filter(|&cell| cell != self.0.relay.id));
        successors
    }

    fn query_tier(&self, destination: RelayId) -> BoxFuture<'static, Tier> {
        let leader = self.0.clone();
        Box::pin(async move { leader.query_tier(leader.relay.id, destination).await })
    }

    fn set_draining(&self, is_draining: bool) {
        self.0.relay.is_draining.store(is_draining, Relaxed);
    }
}
