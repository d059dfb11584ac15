//! A mock directory whose stale reads stay at an old state.

use std::sync::Arc;

use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio_util::codec::Framed;
use vireo_directory_client::*;
use vireo_protocol::directory::*;
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{
    CommittedRoute, DIRECTORY_PROTOCOLS, FederationInfo, RelayDescriptor, Route, SecretKey,
    Timestamp,
};
use vireo_transport::{FrameCodec, Identity, Listener};

#[tokio::test]
async fn revoked_relay_is_not_cached_until_the_leader_admits_it_again() {
    let key = SecretKey::generate();
    let relay = key.to_id();
    let descriptor = RelayDescriptor {
        relay,
        version: 1,
        client_urls: Vec::new(),
        peer_addresses: Vec::new(),
        protocol_versions: vec![1],
    };
    let descriptor = Some(key.sign(key.to_id(), descriptor));
    let admitted = RelayRecord {
        relay,
        admission: Admission::Admitted,
        descriptor: descriptor.clone(),
        is_closing: false,
        exporter: None,
    };
    let current_record = Arc::new(Mutex::new(admitted.clone()));
    let (stale_record, leader_record) = (admitted.clone(), current_record.clone());
    let cache = DescriptorCache::new(start_directory(&key, move |consistency| {
        Response::ReadRelay(Some(match consistency {
            Consistency::Stale => stale_record.clone(),
            Consistency::Linearizable => leader_record.lock().clone(),
        }))
    }));
    assert_eq!(cache.get(relay).await.unwrap(), descriptor);

    *current_record.lock() = RelayRecord {
        relay,
        admission: Admission::Revoked,
        descriptor: None,
        is_closing: false,
        exporter: None,
    };
    let result = cache.refresh_from_nearest_node(relay).await;
    assert_eq!(result.unwrap(), descriptor, "the leader was asked");
    assert_eq!(cache.refresh(relay).await.unwrap(), None);
    assert_eq!(cache.get(relay).await.unwrap(), None);

    *current_record.lock() = admitted;
    assert_eq!(cache.get(relay).await.unwrap(), descriptor);
}

#[tokio::test]
async fn only_a_superseded_route_is_read_again_from_the_leader() {
    let key = SecretKey::generate();
    let outdated = Route::new(key.to_id(), key.to_id());
    let current = outdated.recover_at(key.to_id());
    // `look_up_routes` does not verify signatures.
    let signature = key.sign(key.to_id(), outdated).signature;
    let client = start_directory(&key, move |consistency| {
        let route = if consistency == Consistency::Stale { outdated } else { current };
        Response::ReadRoutes(vec![Some(CommittedRoute {
            route,
            account_signature: signature,
            directory_signature: signature,
        })])
    });
    for expected in [outdated, current] {
        let is_superseded = |route: &Route| route.version < expected.version;
        let routes = client.look_up_routes(&[expected.account], is_superseded).await.unwrap();
        assert_eq!(routes[0].unwrap().route, expected);
    }
}

#[tokio::test]
async fn relay_names_the_upgrade_if_the_directory_cannot_decode_its_request() {
    let client =
        start_directory(&SecretKey::generate(), |_| unreachable!("the test sends no read"));
    let error =
        client.with_witness(Arc::default()).execute_request(ReadReceipts).await.unwrap_err();
    assert!(error.to_string().contains("upgrade"), "{error}");
}

/// Starts a node that serves one connection and decodes no checked request, and returns its client.
fn start_directory(
    key: &SecretKey,
    answer_read: impl Fn(Consistency) -> Response + Send + 'static,
) -> DirectoryClient {
    let identity = Identity::from_seed(&key.to_seed());
    let mut listener =
        Listener::bind_protocols(([127, 0, 0, 1], 0).into(), &identity, &DIRECTORY_PROTOCOLS.0)
            .unwrap();
    let address = listener.local_address().unwrap().to_string();
    let status = NodeStatus {
        is_ready: true,
        term: 1,
        leader: Some(address.clone()),
        members: Vec::new(),
        change_sequence: 0,
        delivery_window_ms: 0,
        time: Timestamp(0),
    };
    tokio::spawn(async move {
        let codec = FrameCodec::<RequestFrame, ResponseFrame>::new(MAX_FRAME_BYTES);
        let mut connection = Framed::new(listener.accept().await.stream, codec);
        while let Some(Ok(RequestFrame { request_id, request })) = connection.next().await {
            let result = match request {
                Request::ReadRelay(ReadRelay { consistency, .. })
                | Request::ReadRoutes(ReadRoutes { consistency, .. }) => {
                    Ok(answer_read(consistency))
                }
                Request::CheckedRequest(_) => vireo_protocol::decode(&[0x7f]).map_err(Into::into),
                _ => Ok(Response::GetStatus(status.clone())),
            };
            connection.send(ResponseFrame { request_id, result }).await.unwrap();
        }
    });
    let federation = FederationInfo {
        id: key.to_id(),
        delivery_window_ms: 0,
        directory_addresses: vec![address],
    };
    DirectoryClient::new(federation, ClientOptions::default())
}
