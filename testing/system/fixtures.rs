//! Every release opens the relay and directory stores of each earlier format version.
//!
//! `tests/fixtures/stores-N.tar.gz` holds the data directories of a federation whose nodes were
//! killed, so they have both checkpoints and logs. An archive never changes after its release.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use vireo_cluster::Placement;
use vireo_protocol::{ErrorCode, Event, MessageStatus, SecretKey};
use vireo_storage::FORMAT_VERSION;

use crate::support::{TestAccount, TestFederation};

const SENDER: u8 = 0;
const RECIPIENT: u8 = 1;
/// Long enough that its timeline entry is stored in a blob file.
const LONG_TEXT: &str =
    "This message is delivered before the restart, and is therefore in a checkpoint.";

#[tokio::test]
async fn stores_of_every_format_version_resume_delivery() {
    for version in 1..=FORMAT_VERSION {
        let (_port_lock, federation) = start_federation().await;
        federation.cluster().stop().await.unwrap();
        for node in federation.cluster().nodes() {
            fs::remove_dir_all(&node.data_directory).unwrap();
        }
        let input = GzDecoder::new(File::open(get_archive_path(version)).unwrap());
        tar::Archive::new(input).unpack(federation.root_directory()).unwrap();
        federation.cluster().start().await.unwrap();

        let log_in = async |index| {
            let (account_key, device_key) = derive_keys(index);
            let route = federation.look_up_route(account_key.to_id()).await.unwrap();
            TestAccount::log_in(&federation.client, account_key, device_key, route).await
        };
        let (sender, recipient) = (log_in(SENDER).await, log_in(RECIPIENT).await);

        let first_entry = recipient.read_timeline().await.remove(0);
        let Event::Message(envelope) = first_entry.event else { panic!("expected a message") };
        let key = envelope.message.key;
        assert_eq!(sender.get_status(key).await, MessageStatus::Delivered);
        sender.submit_text(recipient.id, Some(key), LONG_TEXT).await.unwrap();
        let conflict = sender.submit_text(recipient.id, Some(key), "other").await.unwrap_err();
        assert!(conflict.is_refusal(ErrorCode::KeyConflict), "{conflict}");
        sender.deliver_text(recipient.id, "new").await;
        assert_eq!(recipient.read_texts().await, [LONG_TEXT, "logged", "queued", "new"]);
    }
}

#[tokio::test]
#[ignore = "writes the archive of a new format version"]
async fn write_store_fixture() {
    let (_port_lock, federation) = start_federation().await;
    let register = async |index: u8| {
        let (account_key, device_key) = derive_keys(index);
        let home = federation.get_relay(index.into()).id;
        TestAccount::register_with_keys(&federation.client, home, &[], account_key, device_key)
            .await
    };
    let (sender, recipient) = (register(SENDER).await, register(RECIPIENT).await);
    sender.deliver_text(recipient.id, LONG_TEXT).await;
    federation.cluster().stop().await.unwrap();
    federation.cluster().start().await.unwrap();
    sender.deliver_text(recipient.id, "logged").await;
    federation.get_node(RECIPIENT.into()).kill().await.unwrap();
    sender.send_text(recipient.id, "queued").await;

    for relay_index in 0..2 {
        // This file holds the admin token of the running process.
        fs::remove_file(federation.get_node(relay_index).data_directory.join("admin.json"))
            .unwrap();
    }
    let output = File::create_new(get_archive_path(FORMAT_VERSION)).unwrap();
    let mut archive = tar::Builder::new(GzEncoder::new(output, Compression::best()));
    for node in federation.cluster().nodes() {
        node.kill().await.unwrap();
        let name = node.data_directory.strip_prefix(federation.root_directory()).unwrap();
        archive.append_dir_all(name, &node.data_directory).unwrap();
    }
    archive.into_inner().unwrap().finish().unwrap();
}

/// A directory store records its node's address, so the ports are fixed. The returned file lock
/// keeps concurrent test runs from using them.
async fn start_federation() -> (File, TestFederation) {
    let port_lock = File::create(std::env::temp_dir().join("vireo-fixture-ports.lock")).unwrap();
    port_lock.lock().unwrap();
    let federation = TestFederation::start_with(2, |spec| {
        spec.network = None;
        spec.cluster.placement = Placement::Hosts {
            hosts: vec!["127.0.0.1".into()],
            local_host_index: Some(0),
            first_port: 9470,
        };
        spec.cluster.key_seed = [0; 32];
        spec.cluster.directory_voter_count = 1;
        // The maximum, so that the archived message keys stay within their window.
        spec.cluster.delivery_window = Duration::from_secs(10 * 365 * 24 * 3600);
    });
    (port_lock, federation.await)
}

/// Returns the account key and the device key of an account.
fn derive_keys(index: u8) -> (SecretKey, SecretKey) {
    (SecretKey::from_seed([2 * index; 32]), SecretKey::from_seed([2 * index + 1; 32]))
}

fn get_archive_path(version: u32) -> PathBuf {
    format!("{}/../../testing/fixtures/stores-{version}.tar.gz", env!("CARGO_MANIFEST_DIR")).into()
}
