//! When a claim commits, and which receipt the directory keeps.

use std::time::{Duration, Instant};

use vireo_faults::{Fault, Target};
use vireo_protocol::directory::ReceiptUpdate;
use vireo_protocol::{ErrorCode, Receipt, RegisterOperation, Route, Signed};

use super::{MockRelay, get_refusal_code};
use crate::support::{TestFederation, wait_until};

const LEASE_DURATION: Duration = Duration::from_secs(6);

#[tokio::test]
async fn home_that_renews_without_acknowledging_delays_a_claim_by_one_lease() {
    let (_federation, home, claimant, claim) = start_with_claim(LEASE_DURATION).await;
    let renewal_time = Instant::now();
    assert_eq!(home.client.renew_lease(None).await.unwrap().claims, []);
    wait_until(async || {
        let is_committed = submit_claim(&claimant, claim).await;
        // The notice outlasts the commit, for a home that returns later.
        assert_eq!(home.client.renew_lease(None).await.unwrap().claims, [claim]);
        is_committed
    })
    .await;
    assert!(renewal_time.elapsed() >= LEASE_DURATION);
}

#[tokio::test]
async fn claim_waits_for_a_home_and_a_leader_whose_clocks_are_slewed_apart() {
    let (_federation, home, claimant, claim) = start_with_claim(LEASE_DURATION).await;
    // The wait for the leases of earlier leaders must not hide a short margin.
    tokio::time::sleep(LEASE_DURATION / 2).await;
    let request_time = Instant::now();
    let lease_ms = home.client.renew_lease(None).await.unwrap().lease_ms.unwrap();
    wait_until(async || submit_claim(&claimant, claim).await).await;
    // chrony's default: the leader's clock is 1/12 fast, and the home's 1/12 slow.
    let home_elapsed = request_time.elapsed() * 11 / 13;
    assert!(home_elapsed >= Duration::from_millis(lease_ms), "the home counts {home_elapsed:?}");
}

#[tokio::test]
async fn only_the_acknowledgement_of_the_home_commits_a_claim_early() {
    let (_federation, home, claimant, claim) = start_with_claim(Duration::from_hours(24)).await;
    home.client.renew_lease(None).await.unwrap();
    assert!(!submit_claim(&claimant, claim).await);
    let acknowledgement =
        RegisterOperation::AcknowledgeClaim { account: claim.account, version: claim.version };

    assert_eq!(claimant.apply_operation(acknowledgement).await.route.version, 1);
    assert_eq!(home.client.renew_lease(None).await.unwrap().claims, [claim]);
    assert_eq!(home.apply_operation(acknowledgement).await.route.route, claim.record);
    assert_eq!(home.client.renew_lease(None).await.unwrap().claims, []);
}

#[tokio::test]
async fn new_leader_with_a_shorter_lease_duration_waits_for_the_longer_lease() {
    let (federation, home, claimant, claim) = start_with_claim(LEASE_DURATION).await;
    home.client.renew_lease(None).await.unwrap();
    for node in federation.cluster().directory_nodes() {
        node.update_config(toml::toml! { lease_duration = "2s" }).unwrap();
    }
    let fault = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    let restart_time = Instant::now();
    federation.remove_fault(fault).await.unwrap();

    assert_eq!(claimant.client.renew_lease(None).await.unwrap().lease_ms, Some(2000));
    wait_until(async || submit_claim(&claimant, claim).await).await;
    assert!(restart_time.elapsed() >= LEASE_DURATION);
}

#[tokio::test]
async fn decommissioning_ends_the_lease_and_admits_one_successor() {
    let (_federation, home, claimant, claim) = start_with_claim(Duration::from_hours(24)).await;
    home.client.renew_lease(None).await.unwrap();
    assert!(!submit_claim(&claimant, claim).await);
    assert!(!submit_claim(&claimant, claim).await);

    for _ in 0..2 {
        home.client.decommission_relay(Some([1; 32].into())).await.unwrap();
    }
    assert!(submit_claim(&claimant, claim).await);
    assert_eq!(get_refusal_code(home.client.renew_lease(None).await), ErrorCode::Unauthorized);
    assert_eq!(
        get_refusal_code(home.client.decommission_relay(Some([2; 32].into())).await),
        ErrorCode::Unauthorized
    );
}

#[tokio::test]
async fn receipt_of_another_boot_replaces_only_the_expected_receipt() {
    let federation = TestFederation::start(0).await;
    let relay = MockRelay::new(federation.cluster().federation());
    let create_receipt =
        |(boot_id, durable_index)| Receipt { relay: relay.id, boot_id, durable_index };
    for (sent, expected, expected_stored) in [
        ((1, 5), None, (1, 5)),
        ((1, 7), None, (1, 7)),
        ((1, 6), None, (1, 7)),
        ((2, 8), None, (1, 7)),
        ((2, 8), Some((1, 5)), (1, 7)),
        ((2, 8), Some((1, 7)), (2, 8)),
        ((1, 9), None, (2, 8)),
    ] {
        let receipt = relay.sign_record(&relay.key, create_receipt(sent));
        let update = ReceiptUpdate { receipt, expected: expected.map(create_receipt) };
        let renewal = relay.client.renew_lease(Some(update)).await.unwrap();
        assert_eq!(
            renewal.receipt.unwrap().record,
            create_receipt(expected_stored),
            "after {update:?}"
        );
    }
}

/// Returns a directory, the home of one account, another relay, and the account's claim for it.
async fn start_with_claim(
    lease_duration: Duration,
) -> (TestFederation, MockRelay, MockRelay, Signed<Route>) {
    let federation =
        TestFederation::start_with(0, |spec| spec.cluster.lease_period = lease_duration).await;
    let [home, claimant] = [(); 2].map(|()| MockRelay::new(federation.cluster().federation()));
    let (key, route) = home.register_account().await;
    let claim = home.sign_record(&key, route.recover_at(claimant.id));
    (federation, home, claimant, claim)
}

/// Returns whether the claim is committed.
async fn submit_claim(claimant: &MockRelay, claim: Signed<Route>) -> bool {
    claimant.apply_operation(RegisterOperation::Claim(claim)).await.route.route == claim.record
}
