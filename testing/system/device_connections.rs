//! Handshakes, timeouts and proxies of device connections.

use vireo_faults::Fault;

use crate::support::TestFederation;

#[tokio::test]
async fn tls_session_resumes_after_a_restart_of_the_relay() {
    let federation = TestFederation::start_with(1, |spec| spec.network = None).await;
    let account = federation.create_account(0).await;
    federation.restart_relay(Fault::ProcessKill, 0).await;
    account.deliver_text(account.id, "text").await;
    assert!(count_handshakes(&federation, "resumed").await > 0);
}

async fn count_handshakes(federation: &TestFederation, outcome: &str) -> u64 {
    let metrics = federation.get_node(0).fetch_metrics().await.unwrap();
    metrics.sum(&format!("vireo_api_handshakes_total{{outcome=\"{outcome}\"}}")) as u64
}
