//! `vireo relay init`, `vireo admin doctor`, backups and the change of machine.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::Value;
use toml::toml;
use vireo_cluster::{Node, PortReservation};
use vireo_faults::Fault;
use vireo_protocol::KeyQuery;
use vireo_relay::RelayConfig;

use crate::support::{TIMEOUT, TestFederation, run_cli, stop_node, wait_until};

/// Returns the names of the checks that end in an error.
async fn list_failed_checks(node: &Node) -> Vec<Value> {
    let output =
        run_cli(&["admin", "--config", node.config_path.to_str().unwrap(), "doctor"], "").await;
    let errors: Vec<_> = output.lines.iter().filter(|line| line["severity"] == "error").collect();
    assert_eq!(output.is_success, errors.is_empty(), "{output:?}");
    assert!(errors.iter().all(|line| line["fix"].is_string()), "{output:?}");
    errors.iter().map(|line| line["check"].clone()).collect()
}

#[tokio::test]
async fn init_writes_safe_defaults_and_config_errors_name_key_and_line() {
    let federation = TestFederation::start(1).await;
    let federation_file = federation.get_node(0).root_directory.join("federation.toml");
    let directory = federation.root_directory().join("new relay");
    let arguments = [
        "relay",
        "init",
        "--url=https://localhost:8443",
        "--federation",
        federation_file.to_str().unwrap(),
        "--output-directory",
        directory.to_str().unwrap(),
    ];
    let mut private_arguments = arguments;
    private_arguments[2] = "--url=https://127.0.0.1:8443";
    run_cli(&private_arguments, "").await.expect_error("usage");
    run_cli(&arguments, "").await.expect_success();
    run_cli(&arguments, "").await.expect_error("already_exists");

    let path = directory.join("relay.toml");
    let text = format!("\u{feff}{}", fs::read_to_string(&path).unwrap().replace('\n', "\r\n"));
    fs::write(&path, &text).unwrap();
    let config = RelayConfig::load(&path).unwrap();
    assert_eq!(config.admission.registrations, vireo_relay::api::AdmissionPolicy::Invite);
    assert!(config.rate_limits.enabled && !config.peers.allow_private_addresses);
    assert_eq!(config.key_file.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    for (section, key, value) in [
        ("admin", "listen", "\"0.0.0.0:1\""),
        ("rate_limits", "device_requests_per_second", "0"),
        ("rate_limits", "enable", "true"),
    ] {
        fs::write(&path, format!("{text}[{section}]\r\n{key} = {value}")).unwrap();
        let error = RelayConfig::load(&path).unwrap_err().to_string();
        let line = format!("line {}", text.lines().count() + 2);
        assert!(error.contains(key) && error.contains(&line), "{error}");
    }
}

#[tokio::test]
async fn doctor_reports_exactly_the_faults_that_exist() {
    let federation = TestFederation::start(1).await;
    let node = federation.get_node(0);
    assert_eq!(list_failed_checks(node).await, [""; 0]);

    let fault = federation.inject_relay_fault(Fault::DiskFull, 0).await;
    wait_until(async || list_failed_checks(node).await == ["disk"]).await;
    federation.remove_fault(fault).await.unwrap();

    stop_node(node).await;
    assert!(list_failed_checks(node).await.contains(&"process".into()));
    let closed_port = PortReservation::bind(0).unwrap();
    node.update_config(toml! { peers = { address = (closed_port.address().to_string()) } })
        .unwrap();
    let key_file = RelayConfig::load(&node.config_path).unwrap().key_file;
    fs::set_permissions(key_file, fs::Permissions::from_mode(0o644)).unwrap();
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
    wait_until(async || list_failed_checks(node).await == ["key", "reachability"]).await;
}

#[tokio::test]
async fn doctor_reports_a_closing_and_a_decommissioned_relay() {
    let federation = TestFederation::start(1).await;
    let node = federation.get_node(0);
    let config = node.config_path.to_str().unwrap();
    let assert_finding = async |severity: &str, command: &str| {
        let findings = run_cli(&["admin", "--config", config, "doctor"], "").await.lines;
        let finding = findings.iter().find(|finding| finding["check"] == "admission").unwrap();
        assert_eq!(finding["severity"], severity, "{finding}");
        assert!(finding["fix"].as_str().unwrap().contains(command), "{finding}");
    };
    node.run_admin_command(&["drain", "--wait"]).await.unwrap();
    node.run_admin_command(&["drain", "--cancel"]).await.unwrap();
    assert_finding("warning", "directory admit").await;

    stop_node(node).await;
    run_cli(&["relay", "decommission", "--yes", "--config", config], "").await.expect_success();
    assert_finding("error", "relay reset").await;
}

#[tokio::test]
async fn relocated_data_directory_serves_but_an_outdated_backup_does_not() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let (node, account) = (federation.get_node(0), federation.create_account(0).await);
    let [backup, relocated] = ["backup", "relocated"]
        .map(|name| federation.root_directory().join(name).to_str().unwrap().to_owned());
    account.deliver_text(account.id, "before").await;
    node.run_admin_command(&["backup", &backup]).await.unwrap();
    let error = node.run_admin_command(&["backup", &backup]).await.unwrap_err();
    assert!(error.to_string().contains("exists"), "{error}");
    account.deliver_text(account.id, "after").await;

    stop_node(node).await;
    fs::rename(&node.data_directory, &relocated).unwrap();
    node.update_config(toml! { data_directory = backup }).unwrap();
    node.start().unwrap();
    assert!(!node.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(node.read_log_tail().contains("rollback detected"));

    node.update_config(toml! { data_directory = relocated }).unwrap();
    node.start().unwrap();
    assert_eq!(account.read_texts().await, ["before", "after"]);
}

#[tokio::test]
async fn doctor_warns_of_an_isolated_relay_whose_queue_is_empty() {
    let federation = TestFederation::start(2).await;
    let (local, remote) = (federation.create_account(0).await, federation.create_account(1).await);
    let get_peers_finding = async || {
        let findings = federation.get_node(0).run_admin_command(&["doctor"]).await.unwrap();
        findings.into_iter().find(|finding| finding["check"] == "peers").unwrap()
    };
    assert_eq!(get_peers_finding().await["severity"], "ok");
    let _fault = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let query = KeyQuery { account: remote.id, claim_devices: Vec::new() };
    tokio::spawn(async move { local.session.get_keys(query).await });
    wait_until(async || get_peers_finding().await["severity"] == "warning").await;
}

#[tokio::test]
async fn self_signed_certificate_of_another_relay_id_is_explained() {
    let federation = TestFederation::start(2).await;
    let url = format!("{}#{}", federation.get_relay(0).url, federation.get_relay(1).id);
    let profile = format!("--profile={}", federation.root_directory().join("profile").display());
    let output =
        run_cli(&[&profile, "account", "create", "--relay", &url, "--timeout=5s"], "").await;
    assert!(!output.is_success && format!("{output:?}").contains("HOST#RELAY_ID"), "{output:?}");
}
