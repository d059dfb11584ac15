//! A node loses power before each sync, rename and removal of an operation in turn, and no saved
//! message is lost.
//!
//! The points are counted in the running process, so the tests name no file. Several federations
//! share the points of one operation. Threads race, so two runs may order nearby points differently.

use std::fs;
use std::thread::available_parallelism;

use toml::toml;
use vireo_faults::{Fault, Target, copy_directory};

use super::takeover::{
    assert_single_home, create_movable_account, run_relay_command, wait_for_departure,
};
use super::{MessageLog, find_mirror};
use crate::support::{TIMEOUT, TestAccount, TestFederation, run_cases, wait_until};

#[tokio::test]
async fn restore_that_extends_an_old_store() {
    visit_crash_points(async |trial| {
        let node = trial.federation.get_node(0);
        let old_disk = trial.federation.root_directory().join("old");
        node.kill().await.unwrap();
        copy_directory(&node.data_directory, &old_disk).unwrap();
        trial.start_relay(0).await;
        // These fill the write buffer, so the restore includes a checkpoint.
        trial.messages.save_messages(3, 60_000).await;
        let node = trial.federation.get_node(0);
        node.kill().await.unwrap();
        copy_directory(&old_disk, &node.data_directory).unwrap();
        trial.crash_during_start().await
    })
    .await;
}

#[tokio::test]
async fn restore_that_replaces_an_old_store() {
    visit_crash_points(async |trial| {
        let old_disk = trial.federation.root_directory().join("old");
        if !old_disk.exists() {
            let node = trial.federation.get_node(0);
            node.run_admin_command(&["backup", old_disk.to_str().unwrap()]).await.unwrap();
            // A replacement is quicker than a sync for each of these commits.
            for _ in 0..100 {
                trial.messages.save_messages(1, 20).await;
            }
        }
        let node = trial.federation.get_node(0);
        node.kill().await.unwrap();
        copy_directory(&old_disk, &node.data_directory).unwrap();
        trial.crash_during_start().await
    })
    .await;
}

/// Includes the restore of an empty store.
#[tokio::test]
async fn restore_of_a_store_that_cannot_be_opened() {
    visit_crash_points(async |trial| {
        let node = trial.federation.get_node(0);
        node.kill().await.unwrap();
        // Every format must keep this file, because earlier releases read its version.
        fs::write(node.data_directory.join("manifest"), "damaged").unwrap();
        trial.crash_during_start().await
    })
    .await;
}

#[tokio::test]
async fn switch_on_the_relay() {
    visit_crash_points(async |trial| trial.crash_during_switch(|_| 0).await).await;
}

#[tokio::test]
async fn switch_on_the_new_mirror() {
    visit_crash_points(async |trial| trial.crash_during_switch(|mirror| mirror).await).await;
}

/// An exporter starts again from the mirror, so one takeover passes all points.
#[tokio::test]
async fn export() {
    run_shards(async |trial| {
        let departing = trial.create_departing_account().await;
        let exporter = get_other_peer(find_mirror(&trial.federation).await);
        trial.federation.get_node(0).kill().await.unwrap();
        trial.start_takeover(exporter).await;
        trial.federation.get_node(exporter).kill().await.unwrap();
        let export_account = async |federation: &TestFederation| {
            federation.get_node(exporter).start().unwrap();
            wait_for_departure(federation, &departing.account).await;
        };
        while trial.crash_during(exporter, export_account).await {}
        trial.start_relay(exporter).await;
        trial.start_relay(0).await;
        trial.messages.assert_complete().await;
        trial.assert_departed(departing).await;
    })
    .await;
}

#[tokio::test]
async fn return_from_a_takeover() {
    visit_crash_points(async |trial| {
        let departing = trial.create_departing_account().await;
        let exporter = find_mirror(&trial.federation).await;
        trial.federation.get_node(0).kill().await.unwrap();
        trial.start_takeover(exporter).await;
        wait_for_departure(&trial.federation, &departing.account).await;
        let has_crashed = trial.crash_during_start().await;
        trial.assert_departed(departing).await;
        has_crashed
    })
    .await;
}

/// A federation in which relay 0 is mirrored on relay 1 or 2, and its share of the crash points.
struct Trial {
    federation: TestFederation,
    messages: MessageLog,
    /// The number of the next crash point, from 1.
    crash_point: usize,
    shard_count: usize,
}

impl Trial {
    async fn start(shard_index: usize, shard_count: usize) -> Self {
        let federation = TestFederation::start_with(3, |spec| {
            spec.cluster.directory_voter_count = 1;
            spec.cluster.directory_config_overrides = toml! { mirror_host.max_relay_count = 0 };
            spec.cluster.relays[0].config_overrides = toml! { storage.memory_mib = 1 };
            for relay in &mut spec.cluster.relays[1..] {
                // A mirror on relay 0 would keep them from starting while that is down.
                relay.config_overrides = toml! { mirror.enabled = false };
            }
        })
        .await;
        let messages = MessageLog::create(&federation).await;
        find_mirror(&federation).await;
        Self { federation, messages, crash_point: shard_index + 1, shard_count }
    }

    /// Runs `operation` until the relay with `relay_index` loses power at the next crash point.
    /// Returns false if the operation has ended before that.
    async fn crash_during(
        &mut self,
        relay_index: usize,
        operation: impl AsyncFnOnce(&TestFederation),
    ) -> bool {
        let (federation, target) = (&self.federation, Target::Relay(relay_index));
        let result = federation.lose_power_during(target, self.crash_point, operation(federation));
        let has_crashed = result.await.unwrap();
        if has_crashed {
            println!("relay {relay_index} has lost power at crash point {}", self.crash_point);
            self.crash_point += self.shard_count;
        }
        has_crashed
    }

    async fn crash_during_start(&mut self) -> bool {
        let start_relay = async |federation: &TestFederation| {
            federation.get_node(0).start().unwrap();
            wait_until(async || federation.get_node(0).is_ready().await).await;
        };
        let has_crashed = self.crash_during(0, start_relay).await;
        self.start_relay(0).await;
        has_crashed
    }

    /// `select_target` gets the index of the new mirror.
    async fn crash_during_switch(&mut self, select_target: fn(usize) -> usize) -> bool {
        let old_mirror = find_mirror(&self.federation).await;
        let new_mirror = get_other_peer(old_mirror);
        let wait_for_switch = async |federation: &TestFederation| {
            wait_until(async || find_mirror(federation).await == new_mirror).await
        };
        let switch_mirrors = async |federation: &TestFederation| {
            federation.get_node(old_mirror).kill().await.unwrap();
            wait_for_switch(federation).await;
        };
        let has_crashed = self.crash_during(select_target(new_mirror), switch_mirrors).await;
        // The crash may have ended the operation before the old mirror had exited.
        self.federation.get_node(old_mirror).kill().await.unwrap();
        for relay_index in [old_mirror, new_mirror, 0] {
            self.start_relay(relay_index).await;
        }
        self.messages.assert_complete().await;
        // The caller's check then reads what the mirrors hold.
        self.federation.restart_relay(Fault::DiskErase, 0).await;
        self.start_relay(0).await;
        has_crashed
    }

    /// Logs in again, which is quicker than the backoff of the old session.
    async fn start_relay(&mut self, relay_index: usize) {
        let node = self.federation.get_node(relay_index);
        node.start().unwrap();
        node.wait_until_ready(TIMEOUT).await.unwrap();
        if relay_index == 0 {
            self.messages.account = self.log_in(&self.messages.account).await;
        }
    }

    async fn log_in(&self, account: &TestAccount) -> TestAccount {
        let route = self.federation.look_up_route(account.id).await.unwrap();
        let (account_key, device_key) = (account.account_key.clone(), account.device_key.clone());
        TestAccount::log_in(&self.federation.client, account_key, device_key, route).await
    }

    async fn create_departing_account(&self) -> MessageLog {
        let account = create_movable_account(&self.federation).await;
        let mut messages = MessageLog { account, texts: Vec::new(), keys: Vec::new() };
        messages.save_messages(3, 20).await;
        messages
    }

    async fn start_takeover(&self, exporter_index: usize) {
        let exporter = self.federation.get_relay(exporter_index).id.to_string();
        let arguments = ["take-over", "--exporter", &exporter];
        wait_until(async || run_relay_command(&self.federation, &arguments).await.is_success).await;
    }

    async fn assert_departed(&self, mut messages: MessageLog) {
        messages.account = self.log_in(&messages.account).await;
        messages.assert_complete().await;
        assert_single_home(&self.federation, &messages.account).await;
    }
}

/// Repeats `run_operation`, and checks the messages, until it returns that it has not crashed.
async fn visit_crash_points(run_operation: impl AsyncFn(&mut Trial) -> bool + Sync) {
    run_shards(async |trial| {
        let mut has_crashed = true;
        while has_crashed {
            has_crashed = run_operation(trial).await;
            trial.messages.assert_complete().await;
        }
    })
    .await;
}

async fn run_shards(run_shard: impl AsyncFn(&mut Trial) + Sync) {
    let shard_count = (available_parallelism().unwrap().get() / 4).clamp(2, 8);
    let count_crashes = async |shard_index| {
        let mut trial = Trial::start(shard_index, shard_count).await;
        run_shard(&mut trial).await;
        (trial.crash_point - 1) / shard_count
    };
    let crash_count: usize = run_cases(0..shard_count, count_crashes).into_iter().sum();
    println!("{crash_count} crash points");
    assert!(crash_count >= MIN_CRASH_COUNT, "the operation has only {crash_count} crash points");
}

fn get_other_peer(relay_index: usize) -> usize {
    3 - relay_index
}

/// Each operation syncs at least this often.
const MIN_CRASH_COUNT: usize = 2;
