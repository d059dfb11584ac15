//! Transfers through moves, drains, takeovers, lost disks and resets.

use std::time::Duration;

use bytes::Bytes;
use vireo_client::session::ProxyRules;
use vireo_client::{
    Attachment, AttachmentSource, Client, ClientOptions, ErrorCode, TransferOptions,
};
use vireo_faults::Fault;
use vireo_mirror_source::SourceState;

use super::super::groups::create_clients;
use super::super::{assert_conversation, send_text};
use super::{
    CHUNK_BYTES, download_content, download_with_options, generate_content, interrupt_transfer,
    send_content, upload_content, wait_for_attachment_bytes,
};
use crate::drain::run_drain;
use crate::mirrors::image_mirror::{find_mirrors, start_with_small_limits};
use crate::mirrors::on_demand::set_bandwidth;
use crate::mirrors::takeover::start_takeover;
use crate::mirrors::{find_mirror, wait_for_status};
use crate::support::{TestFederation, TunnelProxy, apply_timeout, wait_until};

/// Longer than a window and the chunks that wait for the output.
const LENGTH: usize = 100 * CHUNK_BYTES + 1;

#[tokio::test]
async fn transfers_continue_through_moves_of_either_account_and_outlive_the_old_homes() {
    let federation = TestFederation::start_without_mirrors(3).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let content = generate_content(LENGTH);
    let attachment = upload_during(&alice, &content, federation.move_client(&alice, 1)).await;
    download_during(&bob, &attachment, &content, federation.move_client(&bob, 0)).await;
    download_during(&bob, &attachment, &content, federation.move_client(&alice, 2)).await;
    federation.move_client(&bob, 2).await;
    for index in [0, 1] {
        let _fault = federation.inject_relay_fault(Fault::Destruction, index).await;
    }
    assert!(download_content(&bob, &attachment).await.unwrap() == content);
}

#[tokio::test]
async fn transfers_continue_through_a_power_loss_a_lost_disk_and_a_full_disk() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    find_mirror(&federation).await;
    for fault in [Fault::PowerLoss, Fault::DiskErase] {
        let content = generate_content(LENGTH);
        let attachment = upload_during(&alice, &content, federation.restart_relay(fault, 0)).await;
        download_during(&bob, &attachment, &content, federation.restart_relay(fault, 0)).await;
    }
    let (content, fault) =
        (generate_content(LENGTH), federation.inject_relay_fault(Fault::DiskFull, 0).await);
    let mut upload = Box::pin(upload_content(&alice, &content));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut upload).await.is_err());
    federation.remove_fault(fault).await.unwrap();
    assert!(download_content(&bob, &upload.await.unwrap()).await.unwrap() == content);
}

#[tokio::test]
async fn transfers_continue_through_a_drain() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    check_departure(&alice, &bob, async {
        run_drain(&federation, &["--wait"]).await.expect_success();
        federation.get_node(0).kill().await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn transfers_continue_through_a_takeover() {
    let federation = TestFederation::start(3).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    find_mirror(&federation).await;
    check_departure(&alice, &bob, async {
        let _fault = federation.inject_relay_fault(Fault::Destruction, 0).await;
        start_takeover(&federation).await;
    })
    .await;
}

#[tokio::test]
async fn recovery_loses_attachments_and_restarts_an_upload() {
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let (lost, _) = send_content(&alice, bob.account(), &"lost".into()).await;
    let content = generate_content(LENGTH);
    let recover = async {
        apply_timeout(alice.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    };
    let attachment = upload_during(&alice, &content, recover).await;
    assert!(download_content(&bob, &attachment).await.unwrap() == content);
    assert_eq!(
        download_content(&bob, &lost).await.unwrap_err().to_code(),
        "attachment_unavailable"
    );
    wait_for_attachment_bytes(&federation, 0, &alice, LENGTH).await;
}

#[tokio::test]
async fn upload_pauses_during_a_move_so_that_no_fence_waits_for_chunks() {
    struct SlowSource(Bytes);
    impl AttachmentSource for SlowSource {
        fn get_length(&self) -> std::io::Result<u64> {
            self.0.get_length()
        }

        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> std::io::Result<()> {
            std::thread::sleep(Duration::from_millis(5));
            self.0.read_at(offset, buffer)
        }
    }
    let federation = TestFederation::start(2).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let earlier = generate_content(LENGTH);
    let earlier_attachment = upload_content(&alice, &earlier).await.unwrap();
    let limit =
        federation.inject_relay_fault(Fault::BandwidthLimit { bandwidth_mbit_s: 1.0 }, 0).await;
    let (content, options) = (generate_content(LENGTH), TransferOptions::default());
    let upload = async {
        federation.wait_for_rule(0, "chunk_pre_copied").await;
        apply_timeout(alice.upload_attachment_from(SlowSource(content.clone()), "name", &options))
            .await
    };
    let check_pause = async {
        wait_until(async || {
            options
                .progress
                .borrow()
                .last_error
                .as_ref()
                .is_some_and(|error| error.is_refusal(ErrorCode::Moving))
        })
        .await;
        // The account still serves its messages.
        send_text(&alice, alice.account(), "text").await;
        assert_eq!(federation.get_rule_count(0, "fenced").await, 0);
        federation.remove_fault(limit).await.unwrap();
    };
    let (attachment, (), ()) = tokio::join!(upload, federation.move_client(&alice, 1), check_pause);
    assert!(download_content(&bob, &attachment.unwrap()).await.unwrap() == content);
    assert!(download_content(&bob, &earlier_attachment).await.unwrap() == earlier);
}

#[tokio::test]
async fn chunks_that_wait_for_a_restore_do_not_delay_their_account() {
    let federation = start_with_small_limits(3).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    let content = generate_content(40 << 20);
    let attachment = upload_content(&alice, &content).await.unwrap();
    assert_conversation(&alice, &bob, "before").await;
    let image_mirror = federation.get_node(find_mirrors(&federation).await.1);
    // The background copy would take 80 s.
    set_bandwidth(image_mirror, 4).await;
    find_mirrors(&federation).await;
    federation.restart_relay(Fault::DiskErase, 0).await;

    let options = TransferOptions::default();
    let check_service = async {
        wait_until(async || options.progress.borrow().transferred_bytes > 0).await;
        assert_conversation(&alice, &bob, "during").await;
        let status = wait_for_status(federation.get_node(0), |_| true).await;
        assert_eq!(status.state, SourceState::PartlyRestored);
        set_bandwidth(image_mirror, 1000).await;
    };
    let (result, ()) =
        tokio::join!(download_with_options(&bob, &attachment, &options), check_service);
    assert!(result.unwrap() == content);
}

#[tokio::test]
async fn repeated_resets_cost_under_a_fifth_more_traffic_and_only_the_own_home_is_contacted() {
    let federation = TestFederation::start(2).await;
    let proxy = TunnelProxy::start(u32::MAX, Duration::ZERO).await;
    let [alice, bob] = create_clients(&federation, ["alice", "bob"]).await;
    drop((alice, bob));
    let (alice, bob) = (
        open_with_proxy(&federation, "alice", &proxy).await,
        open_with_proxy(&federation, "bob", &proxy).await,
    );
    proxy.reset_tunnels_after(2_000_000);
    let content = generate_content(20_000_000);
    let assert_traffic = |first_tunnel_index: usize| {
        let (byte_count, targets) =
            (proxy.take_byte_count(), proxy.list_targets().split_off(first_tunnel_index));
        assert!(
            (20_000_000..24_000_000).contains(&byte_count) && targets.len() >= 10,
            "{byte_count} bytes in {targets:?}"
        );
        targets
    };
    let attachment = upload_content(&alice, &content).await.unwrap();
    let tunnel_count = assert_traffic(0).len();
    drop(alice);
    assert!(download_content(&bob, &attachment).await.unwrap() == content);
    let owner_url = &federation.get_relay(0).url;
    assert!(!assert_traffic(tunnel_count).iter().any(|target| owner_url.contains(target)));
}

#[tokio::test]
async fn text_overtakes_a_slow_upload_which_is_cancelled_and_resumed() {
    let federation = TestFederation::start(2).await;
    let [_, bob] = create_clients(&federation, ["alice", "bob"]).await;
    // The upload would take 100 s.
    let proxy = TunnelProxy::start(500_000, Duration::from_millis(20)).await;
    let (alice, content) =
        (open_with_proxy(&federation, "alice", &proxy).await, generate_content(LENGTH));
    let options = TransferOptions::default();
    let exchange_texts = async {
        wait_until(async || options.progress.borrow().transferred_bytes > 0).await;
        assert_conversation(&alice, &bob, "text").await;
    };
    tokio::select! {
        result = alice.upload_attachment_from(content.clone(), "name", &options) => panic!("{result:?}"),
        () = exchange_texts => {}
    }
    let unfinished = alice.list_attachments().await.unwrap().remove(0);
    assert!(!unfinished.is_complete());
    let attachment =
        upload_content(&federation.open_client("alice").await, &content).await.unwrap();
    assert_eq!(attachment.id(), unfinished.id);
    assert!(attachment.expires_at() > unfinished.expires_at + Duration::from_hours(29 * 24));
}

/// Moves the account of `owner` off relay 0 by `depart`, within an upload and a download.
async fn check_departure(owner: &Client, reader: &Client, depart: impl Future<Output = ()>) {
    let (first_content, second_content) = (generate_content(LENGTH), generate_content(LENGTH));
    let (first, mut second) = (upload_content(owner, &first_content).await.unwrap(), None);
    let upload = async { second = Some(upload_during(owner, &second_content, depart).await) };
    download_during(reader, &first, &first_content, upload).await;
    assert!(download_content(reader, &second.unwrap()).await.unwrap() == second_content);
}

async fn upload_during(
    client: &Client,
    content: &Bytes,
    action: impl Future<Output = ()>,
) -> Attachment {
    let upload =
        async |options: &_| client.upload_attachment_from(content.clone(), "name", options).await;
    interrupt_transfer(upload, action).await.unwrap()
}

async fn download_during(
    client: &Client,
    attachment: &Attachment,
    expected: &Bytes,
    action: impl Future<Output = ()>,
) {
    let download = async |options: &_| download_with_options(client, attachment, options).await;
    assert!(interrupt_transfer(download, action).await.unwrap() == expected);
}

async fn open_with_proxy(federation: &TestFederation, name: &str, proxy: &TunnelProxy) -> Client {
    let mut options = ClientOptions::from(federation.get_profile_path(name));
    options.session.proxy = ProxyRules::new(&proxy.url, "");
    let client = Client::open(options).await.unwrap();
    apply_timeout(client.get_account()).await.unwrap();
    client
}
