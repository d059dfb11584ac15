//! `vireo dev`, `vireo demo` and the conventions that all commands share.

use std::{
    fs,
    path::Path,
    process::{Child, Command},
};

use serde_json::Value;

use crate::support::{BINARY, run_cli, wait_until};

struct DevProcess {
    child: Child,
    description: Value,
}

impl DevProcess {
    async fn start(directory: &Path, arguments: &[&str]) -> Self {
        let mut command = Command::new(BINARY);
        command.args(["--json", "dev", "--data-dir"]).arg(directory).args(arguments);
        let child = vireo_cluster::spawn_child(command).unwrap();
        let path = directory.join("cluster.json");
        wait_until(async || path.exists()).await;
        Self { child, description: serde_json::from_slice(&fs::read(path).unwrap()).unwrap() }
    }

    fn list_node_pids(&self) -> Vec<u64> {
        let relays = self.description["relays"].as_array().unwrap();
        let groups =
            relays.iter().map(|relay| &relay["nodes"]).chain([&self.description["directory"]]);
        groups
            .flat_map(|nodes| nodes.as_array().unwrap())
            .map(|node| node["pid"].as_u64().unwrap())
            .collect()
    }

    /// Sends `signal`, waits until no node is left, and returns whether the exit code was 0.
    async fn stop(mut self, signal: &str) -> bool {
        send_signal(self.child.id().into(), signal);
        wait_until(async || {
            self.child.try_wait().unwrap().is_some()
                && !self.list_node_pids().into_iter().any(is_running)
        })
        .await;
        self.child.wait().unwrap().success()
    }
}

fn send_signal(pid: u64, signal: &str) {
    assert!(
        Command::new("sh")
            .args(["-c", &format!("kill -{signal} {pid}")])
            .status()
            .unwrap()
            .success()
    );
}

fn is_running(pid: u64) -> bool {
    // A zombie has no `exe` link.
    fs::read_link(format!("/proc/{pid}/exe")).is_ok()
}

#[tokio::test]
async fn dev_stops_its_nodes_on_any_signal_and_resumes_its_federation() {
    let directory = tempfile::tempdir().unwrap();
    let (data_directory, profile) =
        (directory.path().to_str().unwrap(), directory.path().join("profile"));
    let profile = profile.to_str().unwrap();
    let dev = DevProcess::start(directory.path(), &["--relays", "2"]).await;
    assert_eq!(dev.list_node_pids().len(), 5);
    let relay = dev.description["relays"][1].clone();
    let created = run_cli(
        &["--profile", profile, "account", "create", "--relay", relay["url"].as_str().unwrap()],
        "",
    )
    .await;
    assert_eq!(created.expect_success()[0]["home"], relay["id"]);
    run_cli(&["dev", "--data-dir", data_directory, "--relays", "2"], "")
        .await
        .expect_error("in_use");
    assert!(dev.stop("TERM").await);

    let detail = run_cli(&["dev", "--data-dir", data_directory, "--relays", "3"], "")
        .await
        .expect_error("settings_conflict");
    assert!(detail.contains("--relays 2"), "{detail}");
    let dev = DevProcess::start(directory.path(), &["--relays", "2"]).await;
    assert_eq!(dev.description["relays"][1]["url"], relay["url"]);
    assert_eq!(
        run_cli(&["--profile", profile, "account", "show"], "").await.expect_success()[0]["home"],
        relay["id"]
    );
    assert!(!dev.stop("KILL").await);
}

#[tokio::test]
async fn dev_runs_replicated_relays_and_outlives_a_killed_node() {
    let directory = tempfile::tempdir().unwrap();
    let dev = DevProcess::start(directory.path(), &["--relays", "1", "--replicas", "3"]).await;
    let pids = dev.list_node_pids();
    assert_eq!(pids.len(), 6);
    send_signal(pids[0], "KILL");
    let (profile, url) = (
        directory.path().join("profile"),
        dev.description["relays"][0]["urls"][1].as_str().unwrap(),
    );
    run_cli(&["--profile", profile.to_str().unwrap(), "account", "create", "--relay", url], "")
        .await
        .expect_success();
    assert!(pids[1..].iter().copied().all(is_running));
    assert!(dev.stop("INT").await);
}

#[tokio::test]
async fn demo_verifies_the_timeline_after_a_move_and_two_crashes() {
    let lines = run_cli(&["demo"], "").await.expect_success();
    let count_steps = |step: &str| lines.iter().filter(|line| line["step"] == step).count();
    assert_eq!(["moved", "killed", "verified"].map(count_steps), [1, 2, 1]);
}

#[tokio::test]
async fn usage_and_config_errors_are_json_and_name_their_cause() {
    let directory = tempfile::tempdir().unwrap();
    for (option, value) in
        [("--relays", "0"), ("--delivery-window", "1s"), ("--delivery-window", "50y")]
    {
        let arguments = ["dev", "--data-dir", directory.path().to_str().unwrap(), option, value];
        let detail = run_cli(&arguments, "").await.expect_error("usage");
        assert!(detail.contains(option), "{detail}");
    }
    let config = tempfile::NamedTempFile::new().unwrap();
    fs::write(&config, "\u{feff}# comment\r\nkey_flie = \"node.key\"\r\n").unwrap();
    for role in ["relay", "directory"] {
        let detail = run_cli(&[role, "run", "--config", config.path().to_str().unwrap()], "")
            .await
            .expect_error("invalid_config");
        assert!(detail.contains("key_flie") && detail.contains("line 2"), "{detail}");
    }
}

#[tokio::test]
async fn completion_script_lists_subcommand_options() {
    let lines = run_cli(&["completions", "bash"], "").await.expect_success();
    assert!(lines[0]["script"].as_str().unwrap().contains("--delivery-window"));
}
