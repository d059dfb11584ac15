//! Every release opens the stores and the mirror copies of each earlier release.
//!
//! An archive in `testing/fixtures/` holds the data directories of a federation whose nodes were
//! killed, so they have both checkpoints and logs to replay. An archive never changes.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use futures_util::future::join_all;
use vireo_cluster::{ClusterSpec, Placement, find_leader};
use vireo_faults::Fault;
use vireo_protocol::{
    AccountId, AccountRequest, Cursor, EncryptionKey, Event, MessageStatus, Prekey, PrekeyUpload,
    SecretKey,
};

use crate::support::{BINARY, TestAccount, TestFederation, generate_texts, stop_node, wait_until};

/// The format versions for which `replicated-stores-N.tar.gz` exists.
const RELEASED_VERSIONS: [u32; 4] = [1, 2, 3, 4];
/// One archive for each released pair of a copy format and a store format.
const RELEASED_COPIES: [&str; 3] =
    ["mirror-copies-1", "mirror-copies-2", "mirror-copies-2-store-4"];
/// Indexes of relays, and of the accounts that they host.
const SINGLE: usize = 0;
const REPLICATED: usize = 1;
const STOPPED: usize = 2;
/// An account that has moved from `SINGLE` to `REPLICATED`.
const MOVED: usize = 3;
/// An account of `STOPPED` with a pending claim to `SINGLE`.
const CLAIMED: usize = 4;
const QUEUED_COUNT: usize = 5;
/// Long enough that its timeline entry is stored in a blob file.
const LONG_TEXT: &str =
    "This message is delivered before the restart, and is therefore in a checkpoint.";

#[tokio::test]
async fn single_node_stores_of_format_1_resume_delivery() {
    let (_port_lock, federation) = start_federation(2, |spec| spec.directory_voter_count = 1).await;
    restart_from_archive(&federation, "stores-1").await;
    let (sender, recipient) = (log_in(&federation, 0).await, log_in(&federation, 1).await);

    verify_first_message_key(&sender, &recipient).await;
    sender.deliver_text(recipient.id, "new").await;
    assert_eq!(recipient.read_texts().await, [LONG_TEXT, "logged", "queued", "new"]);
}

#[tokio::test]
async fn replicated_stores_of_every_release_open_whole() {
    for version in RELEASED_VERSIONS {
        let (_port_lock, federation) = start_replicated_federation(BINARY.into()).await;
        restart_from_archive(&federation, &format!("replicated-stores-{version}")).await;
        let accounts = join_all((SINGLE..=MOVED).map(|index| log_in(&federation, index))).await;
        let stopped_relay = federation.get_relay(STOPPED).id;

        let mut expected_texts = Vec::new();
        for (index, other_index) in [(SINGLE, REPLICATED), (REPLICATED, SINGLE)] {
            let (account, other) = (&accounts[index], &accounts[other_index]);
            let info = account.session.get_account().await.unwrap();
            assert_eq!(info.devices.devices.len(), 2);
            assert_eq!((info.prekey_count, info.has_fallback_prekey), (1, true));
            assert_eq!(info.acknowledged_position, 1);
            assert_eq!(info.standby_homes, [stopped_relay]);
            assert_eq!(info.pending_message_count, 1 + QUEUED_COUNT as u64);
            assert_eq!(run_admin(&federation, index, &["invite", "list"]).await.len(), 1);

            verify_first_message_key(other, account).await;
            let blocked_key = accounts[MOVED].send_text(account.id, "blocked").await;
            let status = accounts[MOVED].wait_for_resolution(blocked_key).await;
            assert_ne!(status, MessageStatus::Delivered);
            other.deliver_text(account.id, "new").await;
            assert_eq!(account.read_texts().await, [LONG_TEXT, "logged", "new"]);

            run_admin(&federation, index, &["resume", &stopped_relay.to_string()]).await;
            account.deliver_text(accounts[STOPPED].id, "new").await;
            expected_texts.push(LONG_TEXT.to_owned());
            expected_texts.extend(generate_texts("queued", QUEUED_COUNT));
            expected_texts.push("new".to_owned());
            assert_eq!(accounts[STOPPED].read_texts().await, expected_texts);
        }
        assert_eq!(accounts[MOVED].route().home, federation.get_relay(REPLICATED).id);
        assert_eq!(accounts[MOVED].read_texts().await, ["before the move"]);
        wait_until(async || {
            let route = federation.look_up_route(derive_keys(CLAIMED).0.to_id()).await;
            route.unwrap().home == federation.get_relay(SINGLE).id
        })
        .await;

        // A move decodes every row of an account, and a drain uses its stored standby route.
        run_admin(&federation, SINGLE, &["drain"]).await;
        accounts[REPLICATED].move_to(stopped_relay).await.unwrap();
        for account in &accounts[SINGLE..=REPLICATED] {
            wait_until(async || {
                account.session.get_account().await.unwrap().route.home == stopped_relay
            })
            .await;
            assert_eq!(account.read_texts().await, [LONG_TEXT, "logged", "new"]);
        }
    }
}

#[tokio::test]
async fn erased_relay_restores_from_the_mirror_copy_of_every_release() {
    let cases = RELEASED_COPIES.into_iter().flat_map(|name| [(name, 0), (name, 1)]);
    for (name, erased_index) in cases {
        let (_port_lock, federation) = start_mirrored_federation(BINARY.into()).await;
        unpack_archive(&federation, name).await;
        fs::remove_dir_all(&federation.get_node(erased_index).data_directory).unwrap();
        federation.cluster().start().await.unwrap();
        let (account, other) = (log_in(&federation, 0).await, log_in(&federation, 1).await);
        other.deliver_text(account.id, "new").await;
        // The copy now has records of both releases.
        federation.restart_relay(Fault::DiskErase, erased_index).await;

        let info = account.session.get_account().await.unwrap();
        assert_eq!(info.devices.devices.len(), 2);
        assert_eq!((info.prekey_count, info.has_fallback_prekey), (1, true));
        assert_eq!(info.acknowledged_position, 1);
        assert_eq!(info.pending_message_count, 1 + QUEUED_COUNT as u64);
        verify_first_message_key(&other, &account).await;
        assert!(account.read_texts().await == [LONG_TEXT, &generate_large_text(), "logged", "new"]);

        run_admin(&federation, 0, &["resume", &federation.get_relay(1).id.to_string()]).await;
        account.deliver_text(other.id, "new").await;
        let queued_texts = generate_texts("queued", QUEUED_COUNT);
        let expected_texts = [vec![LONG_TEXT.into()], queued_texts, vec!["new".into()]].concat();
        assert_eq!(other.read_texts().await, expected_texts);

        // A drain needs the account's standby policy.
        run_admin(&federation, 0, &["drain"]).await;
        wait_until(async || {
            account.session.get_account().await.unwrap().route.home == federation.get_relay(1).id
        })
        .await;
    }
}

/// `VIREO_FIXTURE_BINARY` is the release that writes the last of [`RELEASED_COPIES`].
///
/// The two relays mirror each other. The copy of relay 0 is a part and records in the journal. That
/// of relay 1 has several sealed logs.
#[tokio::test]
#[ignore = "writes the archive of a released format version"]
async fn write_mirror_copy_fixture() {
    let (_port_lock, federation) = start_mirrored_federation(get_fixture_binary()).await;
    federation.wait_for_descriptors().await;
    let [account, other] = [0, 1].map(|index| {
        let ((account_key, device_key), home) =
            (derive_keys(index), federation.get_relay(index).id);
        TestAccount::register_with_keys(&federation.client, home, &[], account_key, device_key)
    });
    let (account, other, mirror) = (account.await, other.await, federation.get_relay(1).id);
    other.deliver_text(account.id, LONG_TEXT).await;
    write_account_settings(&federation, &account, derive_keys(MOVED).0.to_id()).await;
    account.set_standby_homes(&[mirror]).await;
    run_admin(&federation, 0, &["pause", &mirror.to_string()]).await;
    account.send_text(other.id, LONG_TEXT).await;

    // An erased mirror receives the rows so far as a part. Each restart seals a log.
    for (fault, text) in
        [(Fault::DiskErase, generate_large_text()), (Fault::ProcessKill, "logged".into())]
    {
        federation.restart_relay(fault, 1).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        federation.wait_for_descriptors().await;
        other.deliver_text(account.id, &text).await;
    }
    // The relay drops the segments that the directory held meanwhile.
    tokio::time::sleep(Duration::from_secs(3)).await;
    account.send_texts(other.id, &generate_texts("queued", QUEUED_COUNT)).await;
    let metrics = federation.get_node(0).fetch_metrics().await.unwrap();
    assert!(metrics.sum("vireo_mirror_checkpoint_bytes_total") > 0.0);
    write_archive(&federation, RELEASED_COPIES.last().unwrap()).await;
}

/// `VIREO_FIXTURE_BINARY` is the release that writes the last of [`RELEASED_VERSIONS`].
#[tokio::test]
#[ignore = "writes the archive of a released format version"]
async fn write_store_fixture() {
    let (_port_lock, federation) = start_replicated_federation(get_fixture_binary()).await;
    let stopped_relay = federation.get_relay(STOPPED).id;
    federation.wait_for_descriptors().await;
    let mut accounts = Vec::new();
    for home_index in [SINGLE, REPLICATED, STOPPED, SINGLE, STOPPED] {
        let (account_key, device_key) = derive_keys(accounts.len());
        let (client, home) = (&federation.client, federation.get_relay(home_index).id);
        let standby_homes = Vec::from_iter((home_index != STOPPED).then_some(stopped_relay));
        let account =
            TestAccount::register_with_keys(client, home, &standby_homes, account_key, device_key);
        accounts.push(account.await);
    }
    let pairs = [(SINGLE, REPLICATED), (REPLICATED, SINGLE)];
    for (index, other_index) in pairs {
        accounts[other_index].deliver_text(accounts[index].id, LONG_TEXT).await;
        write_account_settings(&federation, &accounts[index], accounts[MOVED].id).await;
        run_admin(&federation, index, &["invite", "create", "--expires-in", "100y"]).await;
        run_admin(&federation, index, &["pause", &stopped_relay.to_string()]).await;
        accounts[index].send_text(accounts[STOPPED].id, LONG_TEXT).await;
    }
    accounts[SINGLE].deliver_text(accounts[MOVED].id, "before the move").await;
    // A replicated node writes a checkpoint every 30 s, and none when it stops.
    tokio::time::sleep(Duration::from_secs(32)).await;
    federation.cluster().stop().await.unwrap();
    federation.cluster().start().await.unwrap();

    accounts[MOVED].move_to(federation.get_relay(REPLICATED).id).await.unwrap();
    let claim = accounts[CLAIMED].sign_claim(federation.get_relay(SINGLE).id).await;
    stop_node(federation.get_node(STOPPED)).await;
    let recovery = federation.client.place_account(claim, None, |_| {});
    tokio::time::timeout(Duration::from_secs(3), recovery).await.unwrap_err();
    for (index, other_index) in pairs {
        accounts[index].deliver_text(accounts[other_index].id, "logged").await;
    }
    // This follower's log lacks the queued messages.
    let nodes = &federation.get_relay(REPLICATED).nodes;
    let leader = find_leader(nodes).await.unwrap();
    nodes.iter().find(|node| node.name != leader.name).unwrap().kill().await.unwrap();
    for account in &accounts[SINGLE..=REPLICATED] {
        account.send_texts(accounts[STOPPED].id, &generate_texts("queued", QUEUED_COUNT)).await;
    }
    let version = RELEASED_VERSIONS.last().unwrap();
    write_archive(&federation, &format!("replicated-stores-{version}")).await;
}

async fn write_account_settings(
    federation: &TestFederation,
    account: &TestAccount,
    blocked_sender: AccountId,
) {
    account.add_device().await;
    let prekeys = [false, true].map(|fallback| {
        let (device, key) = (account.device_key.to_id(), EncryptionKey(rand::random()));
        account.device_key.sign(federation.client.id(), Prekey { device, key, fallback })
    });
    for request in [
        AccountRequest::AddPrekeys(PrekeyUpload { sequence: 1, prekeys: prekeys.into() }),
        AccountRequest::Acknowledge(Cursor {
            incarnation: account.route().incarnation,
            position: 1,
        }),
        AccountRequest::SetBlocked { sender: blocked_sender, blocked: true },
    ] {
        account.session.update_account(request).await.unwrap();
    }
}

/// Checks that the key of the first message in the timeline of `recipient` is still recorded.
async fn verify_first_message_key(sender: &TestAccount, recipient: &TestAccount) {
    let first_entry = recipient.read_timeline().await.remove(0);
    let Event::Message(envelope) = first_entry.event else { panic!("expected a message") };
    let key = envelope.message.key;
    assert_eq!(sender.get_status(key).await, MessageStatus::Delivered);
    sender.submit_text(recipient.id, Some(key), LONG_TEXT).await.unwrap();
    sender.assert_key_conflict(recipient.id, key, "other").await;
}

async fn run_admin(
    federation: &TestFederation,
    relay_index: usize,
    arguments: &[&str],
) -> Vec<serde_json::Value> {
    let leader = find_leader(&federation.get_relay(relay_index).nodes).await.unwrap();
    leader.run_admin_command(arguments).await.unwrap()
}

async fn log_in(federation: &TestFederation, index: usize) -> TestAccount {
    let (account_key, device_key) = derive_keys(index);
    let route = federation.look_up_route(account_key.to_id()).await.unwrap();
    TestAccount::log_in(&federation.client, account_key, device_key, route).await
}

async fn write_archive(federation: &TestFederation, name: &str) {
    for node in federation.cluster().nodes() {
        node.kill().await.unwrap();
    }
    let output = File::create_new(get_archive_path(name)).unwrap();
    let mut archive = tar::Builder::new(GzEncoder::new(output, Compression::best()));
    for node in federation.cluster().nodes() {
        // This file holds the admin token of the last process.
        vireo_storage::remove_durably(&node.data_directory.join("admin.json")).unwrap();
        let name = node.data_directory.strip_prefix(federation.root_directory()).unwrap();
        archive.append_dir_all(name, &node.data_directory).unwrap();
        let members_file = node.config_path.with_added_extension("members");
        if members_file.exists() {
            let name = members_file.strip_prefix(federation.root_directory()).unwrap();
            archive.append_path_with_name(&members_file, name).unwrap();
        }
    }
    archive.into_inner().unwrap().finish().unwrap();
}

async fn restart_from_archive(federation: &TestFederation, name: &str) {
    unpack_archive(federation, name).await;
    federation.cluster().start().await.unwrap();
}

async fn unpack_archive(federation: &TestFederation, name: &str) {
    federation.cluster().stop().await.unwrap();
    for node in federation.cluster().nodes() {
        fs::remove_dir_all(&node.data_directory).unwrap();
    }
    let input = GzDecoder::new(File::open(get_archive_path(name)).unwrap());
    tar::Archive::new(input).unpack(federation.root_directory()).unwrap();
}

async fn start_mirrored_federation(binary: PathBuf) -> (File, TestFederation) {
    start_federation(2, |spec| (spec.binary, spec.directory_voter_count) = (binary, 1)).await
}

async fn start_replicated_federation(binary: PathBuf) -> (File, TestFederation) {
    start_federation(3, |spec| (spec.binary, spec.relays[REPLICATED].replica_count) = (binary, 3))
        .await
}

/// A replicated store records its node's address, so the ports are fixed. The returned file lock
/// keeps concurrent test runs from using them.
async fn start_federation(
    relay_count: usize,
    configure: impl FnOnce(&mut ClusterSpec),
) -> (File, TestFederation) {
    let port_lock = File::create(std::env::temp_dir().join("vireo-fixture-ports.lock")).unwrap();
    port_lock.lock().unwrap();
    let federation = TestFederation::start_with(relay_count, |spec| {
        spec.network = None;
        spec.cluster.placement = Placement::Hosts {
            hosts: vec!["127.0.0.1".into()],
            local_host_index: Some(0),
            first_port: 9470,
        };
        spec.cluster.key_seed = [0; 32];
        // The maximum, so that the archived message keys stay within their window.
        spec.cluster.delivery_window = Duration::from_secs(10 * 365 * 24 * 3600);
        configure(&mut spec.cluster);
    });
    (port_lock, federation.await)
}

/// Returns the account key and the device key of an account.
fn derive_keys(index: usize) -> (SecretKey, SecretKey) {
    let seed = 2 * index as u8;
    (SecretKey::from_seed([seed; 32]), SecretKey::from_seed([seed + 1; 32]))
}

/// Returns a text whose commit takes several blocks of a mirror's copy.
fn generate_large_text() -> String {
    LONG_TEXT.repeat(2000)
}

fn get_fixture_binary() -> PathBuf {
    std::env::var_os("VIREO_FIXTURE_BINARY").unwrap_or(BINARY.into()).into()
}

fn get_archive_path(name: &str) -> PathBuf {
    format!("{}/../../testing/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR")).into()
}
