//! Blocks and standby preferences that were changed under the previous release outlast a stale device's recovery.

use serde_json::Value;

use super::{BINARY, NEW, OLD, get_old_binary, start_federation, start_with_new_directory};
use crate::client::account_state::destroy_relay;
use crate::support::{TestFederation, run_binary};

/// An account with the devices `phone` and `laptop`, and the account `contact`.
struct Scenario {
    federation: TestFederation,
    account: String,
    contact: String,
}

impl Scenario {
    async fn start(has_new_directory: bool, binary: &str) -> Self {
        let federation = match has_new_directory {
            true => start_with_new_directory().await,
            false => start_federation().await,
        };
        let mut scenario = Self { federation, account: String::new(), contact: String::new() };
        scenario.account = scenario.create_account(binary, "phone", NEW).await;
        scenario.contact = scenario.create_account(BINARY, "contact", OLD).await;
        let paths =
            ["key", "passphrase"].map(|name| scenario.federation.root_directory().join(name));
        std::fs::write(&paths[1], "passphrase").unwrap();
        let [key, passphrase] = [0, 1].map(|index| paths[index].to_str().unwrap());
        let export = ["account", "export", key, "--passphrase-file", passphrase];
        scenario.run_command(binary, "phone", &export).await;
        let import = ["account", "import", key, "--passphrase-file", passphrase];
        scenario.run_command(binary, "laptop", &import).await;
        scenario.run_command(binary, "phone", &["timeline"]).await;
        scenario
    }

    async fn run_command(&self, binary: &str, name: &str, arguments: &[&str]) -> Vec<Value> {
        let profile = self.federation.root_directory().join(name);
        let arguments = [&["--profile", profile.to_str().unwrap()], arguments].concat();
        run_binary(binary, &arguments, "").await.expect_success()
    }

    async fn create_account(&self, binary: &str, name: &str, relay_index: usize) -> String {
        let create = ["account", "create", "--relay", &self.federation.get_relay(relay_index).url];
        let line = self.run_command(binary, name, &create).await.pop().unwrap();
        line["account"].as_str().unwrap().to_owned()
    }

    /// The upgraded laptop recovers from the lost home, and then the phone connects with `phone_binary`.
    async fn recover_account(&self, phone_binary: &str) {
        destroy_relay(&self.federation, NEW).await;
        let recover = ["account", "recover", "--to", &self.federation.get_relay(OLD).url];
        self.run_command(BINARY, "laptop", &recover).await;
        self.run_command(phone_binary, "phone", &["timeline"]).await;
        self.run_command(BINARY, "laptop", &["timeline"]).await;
    }
}

/// Lists whether the directory is upgraded, and the binary that makes a change and that connects after the recovery.
fn list_cases(old_binary: &str) -> [(bool, &str, &str); 3] {
    [(true, old_binary, BINARY), (true, old_binary, old_binary), (false, BINARY, BINARY)]
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn lifted_block_outlasts_the_recovery_of_a_stale_device() {
    let old_binary = get_old_binary();
    let check_case = async |case @ (has_new_directory, changing_binary, later_binary)| {
        let scenario = Scenario::start(has_new_directory, changing_binary).await;
        for (name, command) in [("laptop", "block"), ("phone", "unblock")] {
            scenario
                .run_command(changing_binary, name, &["contact", command, &scenario.contact])
                .await;
        }
        scenario.recover_account(later_binary).await;
        let send = ["send", &scenario.account, "text", "--wait"];
        let lines = scenario.run_command(BINARY, "contact", &send).await;
        (lines.last().unwrap()["status"] != "delivered").then_some(case)
    };
    let failed_cases =
        futures_util::future::join_all(list_cases(&old_binary).map(check_case)).await;
    assert_eq!(failed_cases, [None; 3]);
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn standby_preferences_outlast_the_recovery_of_a_stale_device() {
    let old_binary = get_old_binary();
    let check_case = async |case @ (has_new_directory, changing_binary, later_binary)| {
        let scenario = Scenario::start(has_new_directory, changing_binary).await;
        let restrict = ["account", "standby", "--no-other-relays"];
        scenario.run_command(changing_binary, "phone", &restrict).await;
        scenario.recover_account(later_binary).await;
        let lines = scenario.run_command(BINARY, "laptop", &["account", "standby"]).await;
        (lines.last().unwrap()["any_relay"] != false).then_some(case)
    };
    let failed_cases =
        futures_util::future::join_all(list_cases(&old_binary).map(check_case)).await;
    assert_eq!(failed_cases, [None; 3]);
}
