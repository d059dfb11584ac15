//! A federation of real processes in a temporary directory.

use std::{ops::Deref, path::Path};

use tempfile::TempDir;
use vireo_client::session::{Federation, SessionOptions};
use vireo_cluster::{ClusterSpec, Node, Relay};
use vireo_faults::{ActiveFault, Fault, NetworkSpec, Target, Testbed, TestbedSpec};
use vireo_protocol::{AccountId, CommittedRoute, RelayId};

use super::{BINARY, CliOutput, RawSocket, TIMEOUT, TestAccount, run_cli, wait_until};

/// A [`Testbed`] that supports every fault. It prints the nodes' logs if the test panics.
pub struct TestFederation {
    /// The client library's view of the federation.
    pub client: Federation,
    testbed: Testbed,
    directory: TempDir,
}

impl TestFederation {
    /// Starts three directory nodes and `relay_count` single-node relays.
    pub async fn start(relay_count: usize) -> Self {
        Self::start_with(relay_count, |_| {}).await
    }

    /// Like [`Self::start`], with relays whose own disks are their only copy.
    pub async fn start_without_mirrors(relay_count: usize) -> Self {
        Self::start_with(relay_count, |spec| spec.cluster.disable_mirrors()).await
    }

    /// Like [`Self::start`], after `configure` has changed the specification.
    pub async fn start_with(relay_count: usize, configure: impl FnOnce(&mut TestbedSpec)) -> Self {
        let directory = TempDir::with_prefix("vireo-test-").unwrap();
        let mut spec = TestbedSpec {
            cluster: ClusterSpec::new(BINARY, directory.path(), relay_count),
            limits: Vec::new(),
            network: Some(NetworkSpec::default()),
            preload: true,
        };
        configure(&mut spec);
        let testbed = Testbed::start(spec).await.unwrap();
        let client =
            Federation::new(testbed.cluster().federation().clone(), SessionOptions::default());
        Self { client, testbed, directory }
    }

    /// Returns the temporary directory, in which a test may create its own files.
    pub fn root_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the relay with `relay_index`.
    pub fn get_relay(&self, relay_index: usize) -> &Relay {
        &self.cluster().relays()[relay_index]
    }

    /// Returns the first node of the relay with `relay_index`.
    pub fn get_node(&self, relay_index: usize) -> &Node {
        &self.get_relay(relay_index).nodes[0]
    }

    /// Registers an account with one device on the relay with `relay_index`.
    pub async fn create_account(&self, relay_index: usize) -> TestAccount {
        TestAccount::register(&self.client, self.get_relay(relay_index).id, &[]).await
    }

    /// Runs `vireo --json --profile ROOT/profile_name` with `arguments`.
    pub async fn run_user_command(&self, profile_name: &str, arguments: &[&str]) -> CliOutput {
        let profile = self.root_directory().join(profile_name);
        run_cli(&[&["--profile", profile.to_str().unwrap()], arguments].concat(), "").await
    }

    /// Injects `fault` into all nodes of the relay with `relay_index`.
    pub async fn inject_relay_fault(&self, fault: Fault, relay_index: usize) -> ActiveFault {
        self.inject_fault(fault, &[Target::Relay(relay_index)]).await.unwrap()
    }

    /// Stops a relay with `fault`, starts it again and waits until it is ready.
    pub async fn restart_relay(&self, fault: Fault, relay_index: usize) {
        self.remove_fault(self.inject_relay_fault(fault, relay_index).await).await.unwrap();
        for node in &self.get_relay(relay_index).nodes {
            node.wait_until_ready(TIMEOUT).await.unwrap();
        }
    }

    /// Waits until each relay knows all others and is mirrored on one, so that it needs no directory.
    pub async fn wait_for_descriptors(&self) {
        self.cluster().wait_until_mirrored().await.unwrap();
    }

    /// Looks up the route of `account`, retrying while the directory is unavailable.
    pub async fn look_up_route(&self, account: AccountId) -> Option<CommittedRoute> {
        let mut route = None;
        wait_until(async || {
            self.client.look_up_route(account).await.map(|found| route = found).is_ok()
        })
        .await;
        route
    }

    /// Returns the relays that accept a login of `account`.
    pub async fn list_serving_relays(&self, account: &TestAccount) -> Vec<RelayId> {
        let mut relays = Vec::new();
        for relay in self.cluster().relays() {
            relays.extend(RawSocket::log_in(relay, account).await.map(|_| relay.id));
        }
        relays
    }

    /// Returns how often the relay's current process has applied a protocol rule, such as `deliver_appended`.
    pub async fn get_rule_count(&self, relay_index: usize, rule: &str) -> u64 {
        let metrics = self.get_node(relay_index).fetch_metrics().await.unwrap();
        metrics.sum(&format!("vireo_rules_total{{rule=\"{rule}\"}}")) as u64
    }

    /// Waits until the relay's current process has applied `rule` at least once.
    #[track_caller]
    pub fn wait_for_rule(&self, relay_index: usize, rule: &str) -> impl Future<Output = ()> {
        wait_until(async move || self.get_rule_count(relay_index, rule).await > 0)
    }
}

impl Deref for TestFederation {
    type Target = Testbed;

    fn deref(&self) -> &Testbed {
        &self.testbed
    }
}

impl Drop for TestFederation {
    fn drop(&mut self) {
        for node in self.cluster().nodes().filter(|_| std::thread::panicking()) {
            eprintln!(
                "--- {} (exit status {:?})\n{}",
                node.name,
                node.exit_status(),
                node.read_log_tail()
            );
        }
    }
}
