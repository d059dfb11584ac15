//! Relays whose peer port is closed, and peers of another protocol version.

use futures_util::{SinkExt, StreamExt};
use tokio_util::codec::Framed;
use toml::toml;
use vireo_cluster::PortReservation;
use vireo_faults::Fault;
use vireo_protocol::{ErrorCode, LinkFrame, PEER_PROTOCOL};
use vireo_relay::create_link_codec;
use vireo_transport::{DialPolicy, Dialer, Identity};

use crate::support::{TestAccount, TestFederation, apply_timeout, wait_until};

/// Starts three relays. Relay 1 publishes `closed_port` as its peer address.
async fn start_with_closed_port(closed_port: &PortReservation, can_dial: bool) -> TestFederation {
    TestFederation::start_with(3, |spec| {
        spec.cluster.relays[1].config_overrides = toml! {
            [peers]
            address = (closed_port.address().to_string())
            allow_private_addresses = can_dial
        };
    })
    .await
}

async fn wait_for_log_text(federation: &TestFederation, relay_index: usize, text: &str) {
    let path = federation.get_node(relay_index).log_path();
    wait_until(async || std::fs::read_to_string(&path).unwrap().contains(text)).await;
}

#[tokio::test]
async fn move_and_recovery_to_a_closed_peer_port_are_refused_until_it_opens() {
    for can_dial in [false, true] {
        let closed_port = PortReservation::bind(0).unwrap();
        let federation = start_with_closed_port(&closed_port, can_dial).await;
        let (alice, bob) = (federation.create_account(0).await, federation.create_account(2).await);
        let (destination, address) = (federation.get_relay(1), closed_port.address().to_string());
        for placement in [alice.sign_move(destination.id), alice.sign_claim(destination.id).await] {
            let result =
                apply_timeout(federation.client.place_account(placement, None, drop)).await;
            let error = result.unwrap_err();
            assert!(error.is_refusal(ErrorCode::NotAdmitted), "{error}");
            let text = error.to_string();
            assert!(text.contains("peer port") && text.contains(&address), "{text}");
            assert!(!text.contains(&alice.route().home.to_string()), "{text}");
            assert_eq!(federation.look_up_route(alice.id).await, Some(alice.route()));
        }
        bob.deliver_text(alice.id, "before").await;
        if !can_dial {
            continue;
        }

        let path = &federation.get_node(1).config_path;
        let config = std::fs::read_to_string(path).unwrap();
        std::fs::write(path, config.replace(&address, &destination.peer_addresses[0])).unwrap();
        federation.restart_relay(Fault::ProcessKill, 1).await;
        alice.move_to(destination.id).await.unwrap();
        bob.deliver_text(alice.id, "after").await;
        assert_eq!(alice.read_texts().await, ["before", "after"]);
    }
}

#[tokio::test]
async fn drain_passes_over_a_destination_whose_peer_port_is_closed() {
    let closed_port = PortReservation::bind(0).unwrap();
    let federation = start_with_closed_port(&closed_port, true).await;
    let [source, closed, open] = [0, 1, 2].map(|index| federation.get_relay(index).id);
    let alice = TestAccount::register(&federation.client, source, &[closed]).await;
    let bob = TestAccount::register(&federation.client, source, &[closed, open]).await;
    // The link that the closed relay dials then carries the offers to it.
    federation.create_account(1).await.deliver_text(alice.id, "opens the link").await;
    federation.get_node(0).run_admin_command(&["drain"]).await.unwrap();
    wait_for_log_text(&federation, 1, "peers.address is unreachable").await;
    wait_for_log_text(&federation, 0, "the directory cannot reach its peer port").await;
    wait_until(async || federation.look_up_route(bob.id).await.unwrap().home == open).await;
    assert_ne!(federation.look_up_route(alice.id).await.unwrap().home, closed);
}

#[tokio::test]
async fn relay_of_version_2_is_told_this_version_and_reported() {
    let federation = TestFederation::start(2).await;
    let identity = Identity::from_seed(&federation.get_relay(1).key.to_seed());
    let dialer = Dialer::new(
        identity,
        DialPolicy { allow_private_addresses: true, ..DialPolicy::default() },
    );
    let relay = federation.get_relay(0);
    let stream = dialer.dial(&relay.peer_addresses[0], &relay.id.0, PEER_PROTOCOL).await.unwrap();
    let mut link = Framed::new(stream, create_link_codec());
    link.send(LinkFrame::Hello { protocol_versions: vec![2] }).await.unwrap();
    let answer = apply_timeout(link.next()).await.unwrap().unwrap();
    assert_eq!(answer, LinkFrame::Hello { protocol_versions: vec![3, 4] });
    assert!(!matches!(apply_timeout(link.next()).await, Some(Ok(_))));
    wait_for_log_text(&federation, 0, "the peer has [2], this relay has [3, 4]").await;
}
