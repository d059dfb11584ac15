//! Registers, lookups, descriptors and the change feed.

use tokio::net::TcpListener;
use vireo_cluster::PortReservation;
use vireo_directory_client::{ChangeFeed, DescriptorCache};
use vireo_protocol::directory::Change;
use vireo_protocol::{
    AccountId, Digest, ErrorCode, RegisterOperation, Release, Route, SecretKey, Verify,
};

use super::{MockRelay, get_refusal_code};
use crate::support::{TestFederation, apply_timeout};

#[tokio::test]
async fn batch_is_answered_in_order_and_an_invalid_signature_affects_only_its_operation() {
    const INVALID_INDEX: usize = 1500;
    let federation = TestFederation::start(0).await;
    let relay = MockRelay::new(federation.cluster().federation());
    let create_operation = |index| {
        let key = SecretKey::generate();
        let signer = if index == INVALID_INDEX { &relay.key } else { &key };
        RegisterOperation::Create(relay.sign_record(signer, Route::new(key.to_id(), relay.id)))
    };
    let operations: Vec<_> = (0..2500).map(create_operation).collect();
    let accounts: Vec<AccountId> = operations.iter().map(RegisterOperation::account).collect();

    let results = relay.client.apply_operations(&operations).await.unwrap();
    let routes = relay.client.look_up_routes(&accounts, |_| false).await.unwrap();

    assert_eq!(results[INVALID_INDEX].as_ref().unwrap_err().code, ErrorCode::InvalidSignature);
    for (index, account) in accounts.into_iter().enumerate() {
        let expected = (index != INVALID_INDEX).then(|| Route::new(account, relay.id));
        assert_eq!(routes[index].map(|route| route.route), expected);
        assert_eq!(
            results[index].clone().ok().flatten().map(|register| register.route),
            routes[index]
        );
    }
    routes.verify(federation.client.id()).unwrap();
}

#[tokio::test]
async fn exactly_one_of_a_concurrent_commit_and_abort_takes_effect() {
    let federation = TestFederation::start(0).await;
    let [source, destination] = [(); 2].map(|()| MockRelay::new(federation.cluster().federation()));
    for _ in 0..20 {
        let (key, route) = source.register_account().await;
        let account = route.account;
        let release = Release {
            account,
            rank: 1.into(),
            fence_epoch: 0,
            source: source.id,
            destination: destination.id,
            digest: Digest([0; 32]),
        };
        let commit = RegisterOperation::CommitMove {
            route: source.sign_record(&key, route.move_to(destination.id)),
            release: source.sign_record(&source.key, release),
        };
        let abort = RegisterOperation::AbortMove { account, rank: 1.into(), fence_epoch: 0 };
        let (committed, aborted) =
            tokio::join!(destination.apply_operation(commit), source.apply_operation(abort));
        assert_eq!(committed, aborted);
        assert!(matches!((committed.route.version, committed.fence_epoch), (2, 0) | (1, 1)));
    }
}

#[tokio::test]
async fn descriptor_is_replaced_only_by_a_higher_version_of_its_own_relay() {
    let federation = TestFederation::start(0).await;
    let [relay, other] = [(); 2].map(|()| MockRelay::new(federation.cluster().federation()));
    let cache = DescriptorCache::new(other.client.clone());
    assert_eq!(cache.get(relay.id).await.unwrap(), None);

    let expected = relay.sign_descriptor(2, Vec::new());
    relay.client.publish_descriptor(expected.clone()).await.unwrap();
    relay.client.publish_descriptor(relay.sign_descriptor(1, Vec::new())).await.unwrap();
    let newer = relay.sign_descriptor(3, Vec::new());
    let wrongly_signed = other.sign_record(&other.key, newer.record.clone());
    let oversized = relay.sign_descriptor(3, vec!["a".repeat(4096)]);
    assert_eq!(
        get_refusal_code(other.client.publish_descriptor(newer).await),
        ErrorCode::InvalidRequest
    );
    assert_eq!(
        get_refusal_code(relay.client.publish_descriptor(wrongly_signed).await),
        ErrorCode::InvalidSignature
    );
    assert_eq!(
        get_refusal_code(relay.client.publish_descriptor(oversized).await),
        ErrorCode::TooLarge
    );

    cache.load_all().await.unwrap();
    assert_eq!(cache.sample_descriptors(16, other.id), [expected]);
}

#[tokio::test]
async fn probe_distinguishes_a_listening_address_from_a_closed_one() {
    let federation = TestFederation::start(0).await;
    let relay = MockRelay::new(federation.cluster().federation());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let closed_port = PortReservation::bind(0).unwrap();
    let mut descriptor = relay.sign_descriptor(1, vec![closed_port.address().to_string()]).record;
    descriptor.client_urls.push(format!("https://{}", listener.local_addr().unwrap()));
    relay.client.publish_descriptor(relay.sign_record(&relay.key, descriptor)).await.unwrap();

    let results = relay.client.probe_relay().await.unwrap();
    assert_eq!(
        results.iter().map(|result| result.error.is_none()).collect::<Vec<_>>(),
        [false, true]
    );
}

#[tokio::test]
async fn change_feed_resumes_in_order_after_a_power_loss_of_every_node() {
    let federation = TestFederation::start(0).await;
    let relay = MockRelay::new(federation.cluster().federation());
    let (key, mut route) = relay.register_account().await;
    let mut feed = ChangeFeed::new(relay.client.clone());
    // The feed starts at its first answer, so changes continue until it has reported one.
    let reader = tokio::spawn(async move { (feed.next_changes().await.changes, feed) });
    while !reader.is_finished() {
        route = relay.renew_route(&key, route).await;
    }
    let (changes, mut feed) = reader.await.unwrap();
    let reported_version = match changes.last() {
        Some(&Change::Route { rank, .. }) => rank.version,
        _ => 1,
    };

    let fault = federation
        .inject_fault(vireo_faults::Fault::PowerLoss, &[vireo_faults::Target::Directory])
        .await
        .unwrap();
    federation.remove_fault(fault).await.unwrap();
    relay.register_account().await;
    route = relay.renew_route(&key, route).await;

    let expected: Vec<_> = (reported_version + 1..=route.version)
        .map(|version| Change::Route { account: route.account, rank: version.into() })
        .collect();
    let mut changes = Vec::new();
    while changes.len() < expected.len() {
        changes.extend(apply_timeout(feed.next_changes()).await.changes);
    }
    assert_eq!(changes, expected);
}
