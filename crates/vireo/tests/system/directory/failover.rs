//! Faults on directory nodes cost time, never a committed route.

use vireo_faults::{Fault, Target};

use super::MockRelay;
use crate::support::{TIMEOUT, TestFederation};

#[tokio::test]
async fn writes_and_lookups_continue_during_each_fault_on_the_leader() {
    let federation =
        TestFederation::start_with(0, |spec| spec.cluster.directory_read_replica_count = 1).await;
    let [relay, reader] = [(); 2].map(|()| MockRelay::new(federation.cluster().federation()));
    let (key, mut route) = relay.register_account().await;
    for fault in [
        Fault::ProcessKill,
        Fault::ProcessPause,
        Fault::Partition,
        Fault::PowerLoss,
        Fault::DiskErase,
    ] {
        let active = federation.inject_fault(fault, &[Target::DirectoryLeader]).await.unwrap();
        route = relay.renew_route(&key, route).await;
        let (_, new_route) = relay.register_account().await;

        // The reader still takes the old leader for the leader, and a partitioned one is reachable.
        let current = reader.client.look_up_route(route.account).await.unwrap();
        assert_eq!(current.unwrap().route, route, "during {fault:?}");
        let found = reader.client.look_up_routes(&[new_route.account]).await.unwrap();
        assert_eq!(found[0].unwrap().route, new_route, "during {fault:?}");

        federation.remove_fault(active).await.unwrap();
        for node in federation.cluster().directory_nodes() {
            node.wait_until_ready(TIMEOUT).await.unwrap();
        }
    }
}
