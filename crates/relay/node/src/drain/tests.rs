use vireo_state::State;
use vireo_storage::{Store, StoreConfig};

use super::*;

#[tokio::test]
async fn drain_can_start_although_its_stored_settings_are_unreadable() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path(), &StoreConfig::default()).unwrap();
    let mut writer = store.commit_queue().create_writer();
    writer.put(SETTINGS.keyspace(), &SETTINGS, vec![0xff].into());

    let drain = Drain::default();
    let command = Command::Start(DrainRequest::default());
    let result = tokio::select! {
        biased;
        _ = drain.run_term(&EmptyRelay, writer) => panic!("run_term returned"),
        result = send_command(Extract(drain.clone()), command) => result,
    };
    assert_eq!(result.unwrap().map(|progress| progress.remaining_count), Some(0));
}

struct EmptyRelay;

impl DrainHost for EmptyRelay {
    fn partition_count(&self) -> usize {
        1
    }

    async fn query_partition(&self, _: usize, _: AdminQuery) -> Result<AdminResponse, ApiError> {
        Ok(AdminResponse::Accounts(Vec::new()))
    }

    async fn collect_statistics(&self) -> Result<Statistics, ApiError> {
        Ok(Statistics::default())
    }

    async fn close_relay(&self) -> Result<(), ApiError> {
        Ok(())
    }

    fn list_destinations(&self) -> Option<Vec<RelayId>> {
        None
    }

    fn list_successors(&self) -> Vec<RelayId> {
        Vec::new()
    }

    fn query_tier(&self, _: RelayId) -> BoxFuture<'static, Tier> {
        unreachable!("there is no destination")
    }

    fn set_draining(&self, _: bool) {}
}
