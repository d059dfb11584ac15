//! The testbed applies its limits and notices nodes that fail.

use vireo_cluster::ClusterSpec;
use vireo_faults::{Fault, ResourceLimits, Testbed, TestbedSpec};
use vireo_protocol::mirror::MirrorRegister;

use crate::support::{BINARY, TestFederation, wait_until};

#[tokio::test]
async fn node_stays_down_until_its_last_fault_ends_and_keeps_its_core_limit() {
    let limits = ResourceLimits { core_count: Some(1), ..ResourceLimits::default() };
    let federation = TestFederation::start_with(1, |spec| spec.limits = vec![limits]).await;
    let first = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let second = federation.inject_relay_fault(Fault::PowerLoss, 0).await;
    federation.remove_fault(first).await.unwrap();
    assert_eq!(federation.get_node(0).pid(), None);
    federation.check_health().await.unwrap();
    federation.remove_fault(second).await.unwrap();

    let node = federation.get_node(0);
    wait_until(async || node.is_ready().await).await;
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.pid().unwrap())).unwrap();
    let cpu_list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap();
    assert!(cpu_list.trim().parse::<usize>().is_ok(), "expected one CPU, got {cpu_list}");

    node.kill().await.unwrap();
    assert!(
        federation.check_health().await.unwrap_err().to_string().contains("ended unexpectedly")
    );
}

#[tokio::test]
async fn node_above_its_memory_limit_is_killed_and_reported() {
    let directory = tempfile::tempdir().unwrap();
    let limits = vec![ResourceLimits { memory_mib: Some(0), ..ResourceLimits::default() }];
    let spec = TestbedSpec {
        cluster: ClusterSpec::new(BINARY, directory.path(), 1),
        limits,
        network: None,
        preload: false,
    };
    // The monitor may find the node before or after it is ready.
    let error = match Testbed::start(spec).await {
        Err(error) => error,
        Ok(testbed) => {
            wait_until(async || testbed.cluster().relays()[0].nodes[0].pid().is_none()).await;
            testbed.check_health().await.unwrap_err()
        }
    };
    assert!(error.to_string().contains("above its memory limit"), "{error}");
}

#[tokio::test]
async fn dropped_federation_removes_only_its_own_restart_records() {
    let (first, second) = tokio::join!(TestFederation::start(1), TestFederation::start(1));
    let relays = [&first, &second].map(|federation| federation.get_relay(0).id);
    let has_record = |relay| {
        let record = vireo_storage::RestartRecord::<Option<MirrorRegister>>::new(format!(
            "register-{relay}"
        ));
        record.read_value().is_some()
    };
    wait_until(async || relays.map(has_record) == [true, true]).await;
    drop(first);
    assert!(!has_record(relays[0]));
    wait_until(async || has_record(relays[1])).await;
}
