//! What a mirror and an exporter refuse from the holder of a relay's key.

use futures_util::{SinkExt, StreamExt};
use tokio_util::codec::Framed;
use toml::toml;
use vireo_faults::Fault;
use vireo_protocol::MIRROR_PROTOCOLS;
use vireo_protocol::mirror::{
    Block, BlockHeader, MAX_MIRROR_FRAME_BYTES, MirrorOffer, MirrorRefusal, MirrorRequest,
    MirrorResponse, SegmentHandle, SegmentId,
};
use vireo_transport::{ClientStream, DialPolicy, Dialer, FrameCodec, Identity};

use super::find_mirror;
use super::takeover::{
    create_movable_account, run_relay_command, set_short_delay, wait_for_departure,
    wait_for_takeover,
};
use crate::support::{TIMEOUT, TestFederation, apply_timeout, wait_until};

#[tokio::test]
async fn mirror_limits_the_share_and_the_epochs_of_a_source_and_refuses_it_once_revoked() {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.relays[1].config_overrides = toml! { mirror_host.max_disk_mib = 18 };
    })
    .await;
    let mut source = RawSource::connect(&federation, 0).await;
    let boot_id = source.fetch_offer().await.unwrap().boot_id;
    let handle = SegmentHandle { id: SegmentId(1), epoch: 1 << 20, boot_id };
    let response =
        source.call(MirrorRequest::Append { handle, sequence: 0, blocks: Vec::new() }).await;
    assert!(
        matches!(response, Some(MirrorResponse::Refused(MirrorRefusal::Invalid(_)))),
        "{response:?}"
    );

    let (mut source, handle) =
        (RawSource::connect(&federation, 0).await, SegmentHandle { epoch: 15, ..handle });
    let header = BlockHeader { index: 1, number: 0, is_last: true, previous_hash: 0, hash: 0 };
    let blocks = vec![Block { header, ciphertext: vec![0; 200_000].into() }];
    while source.fetch_offer().await.unwrap().available_bytes > 500_000 {
        let request = MirrorRequest::WritePart { handle, blocks: blocks.clone() };
        assert_eq!(source.call(request).await, Some(MirrorResponse::Done));
    }
    let offer = RawSource::connect(&federation, 2).await.fetch_offer().await.unwrap();
    assert!(offer.available_bytes > 1 << 20, "{offer:?}");

    run_relay_command(&federation, &["revoke"]).await.expect_success();
    wait_until(async || source.fetch_offer().await.is_none()).await;
    assert_eq!(RawSource::connect(&federation, 0).await.fetch_offer().await, None);
}

#[tokio::test]
async fn invite_only_relay_admits_a_second_takeover_only_once_it_is_approved() {
    let federation = TestFederation::start_with(2, |spec| {
        set_short_delay(spec);
        spec.cluster.relays[1].config_overrides = toml! { admission.moves = "invite" };
    })
    .await;
    let home = federation.get_relay(0).id;
    for is_repeated in [false, true] {
        let account = create_movable_account(&federation).await;
        find_mirror(&federation).await;
        let fault = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
        if is_repeated {
            wait_for_takeover(&federation, |takeover| {
                takeover["wait_reason"].to_string().contains("invite-only")
            })
            .await;
            let log_path = federation.get_node(1).log_path();
            wait_until(async || {
                std::fs::read_to_string(&log_path).unwrap().contains("[admission]")
            })
            .await;
            assert_eq!(federation.look_up_route(account.id).await.unwrap().home, home);
            run_relay_command(&federation, &["take-over"]).await.expect_success();
        }
        wait_for_departure(&federation, &account).await;
        federation.remove_fault(fault).await.unwrap();
        federation.get_node(0).wait_until_ready(TIMEOUT).await.unwrap();
    }
}

/// A connection to the mirror of relay 1.
struct RawSource(Framed<ClientStream, FrameCodec<MirrorResponse, MirrorRequest>>);

impl RawSource {
    async fn connect(federation: &TestFederation, relay_index: usize) -> Self {
        let identity = Identity::from_seed(&federation.get_relay(relay_index).key.to_seed());
        let policy =
            DialPolicy { source_address: None, allow_private_addresses: true, timeout: TIMEOUT };
        let (dialer, mirror) = (Dialer::new(identity, policy), federation.get_relay(1));
        let stream = dialer
            .dial_protocols(&mirror.peer_addresses[0], &mirror.id.0, &MIRROR_PROTOCOLS.0)
            .await;
        Self(Framed::new(stream.unwrap(), FrameCodec::new(MAX_MIRROR_FRAME_BYTES)))
    }

    /// Returns `None` if the mirror has closed the connection.
    async fn call(&mut self, request: MirrorRequest) -> Option<MirrorResponse> {
        self.0.send(request).await.ok()?;
        loop {
            match apply_timeout(self.0.next()).await?.ok()? {
                MirrorResponse::Progress => {}
                response => return Some(response),
            }
        }
    }

    async fn fetch_offer(&mut self) -> Option<MirrorOffer> {
        match self.call(MirrorRequest::GetOffer).await? {
            MirrorResponse::Offer(offer) => Some(offer),
            response => panic!("expected an offer, got {response:?}"),
        }
    }
}
