//! With default settings, a saved message survives the loss of any one disk.

mod commands;
mod crash_points;
mod damage;
mod guards;
pub(crate) mod image_mirror;
pub(crate) mod on_demand;
mod placement;
mod restore;
mod switching;
pub(crate) mod takeover;
mod trickling;
mod unconfirmed_commits;

use std::fs;
use std::path::{Path, PathBuf};

use rand::distr::{Alphanumeric, SampleString};
use vireo_cluster::Node;
use vireo_faults::Fault;
use vireo_mirror_source::{SourceState, SourceStatus};
use vireo_protocol::mirror::MirrorKind;
use vireo_protocol::{MessageKey, MessageStatus};
use vireo_relay::admin::{AdminClient, NodeStatus};

pub use self::placement::start_standalone_mirror;
use crate::support::{TestAccount, TestFederation, apply_timeout, wait_until};

/// An account on relay 0 that writes to itself, with everything that the relay has confirmed.
struct MessageLog {
    account: TestAccount,
    texts: Vec<String>,
    keys: Vec<MessageKey>,
}

impl MessageLog {
    async fn create(federation: &TestFederation) -> Self {
        let account = federation.create_account(0).await;
        let mut messages = Self { account, texts: Vec::new(), keys: Vec::new() };
        messages.save_messages(3, 20).await;
        messages
    }

    async fn save_messages(&mut self, count: usize, length: usize) {
        let texts: Vec<_> =
            (0..count).map(|_| Alphanumeric.sample_string(&mut rand::rng(), length)).collect();
        self.keys.extend(self.account.send_texts(self.account.id, &texts).await);
        self.texts.extend(texts);
    }

    /// Also asserts that the relay still accepts messages.
    async fn assert_complete(&mut self) {
        self.save_messages(1, 20).await;
        for &key in self.keys.iter().rev().take(20) {
            assert_eq!(self.account.wait_for_resolution(key).await, MessageStatus::Delivered);
        }
        assert!(self.account.read_texts().await == self.texts, "the timeline has changed");
    }

    async fn assert_survives_erasure(&mut self, federation: &TestFederation) {
        federation.restart_relay(Fault::DiskErase, 0).await;
        self.assert_complete().await;
    }
}

async fn fetch_status(node: &Node) -> Option<NodeStatus> {
    fetch_status_in(&node.data_directory).await
}

async fn fetch_status_in(data_directory: &Path) -> Option<NodeStatus> {
    AdminClient::new(data_directory).ok()?.get("/status", &()).await.ok()
}

#[track_caller]
pub fn wait_for_status(
    node: &Node,
    condition: impl Fn(&SourceStatus) -> bool,
) -> impl Future<Output = SourceStatus> {
    apply_timeout(async move {
        let mut found = None;
        wait_until(async || {
            found = fetch_status(node).await.and_then(|status| status.mirror).filter(&condition);
            found.is_some()
        })
        .await;
        found.unwrap()
    })
}

fn is_protected_by(status: &SourceStatus, kind: MirrorKind) -> bool {
    status.state == SourceState::Protected
        && status.mirrors.iter().all(|mirror| mirror.address.kind == kind)
}

/// Waits until other relays hold complete copies of relay 0, and returns the index of the first.
pub async fn find_mirror(federation: &TestFederation) -> usize {
    let status = wait_for_status(federation.get_node(0), |status| {
        is_protected_by(status, MirrorKind::Relay)
    })
    .await;
    let mut relays = federation.cluster().relays().iter();
    relays.position(|relay| relay.id == status.mirrors[0].address.key).unwrap()
}

/// Waits until two other relays hold complete copies of relay 0.
async fn wait_for_two_mirrors(federation: &TestFederation) {
    wait_for_status(federation.get_node(0), |status| {
        status.mirrors.len() == 2 && is_protected_by(status, MirrorKind::Relay)
    })
    .await;
}

/// Returns the data files of the mirror on `node`.
fn list_block_files(node: &Node) -> Vec<PathBuf> {
    let entries = fs::read_dir(node.data_directory.join("mirror")).unwrap().map(Result::unwrap);
    let entries =
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("blocks-"));
    entries.map(|entry| entry.path()).collect()
}
