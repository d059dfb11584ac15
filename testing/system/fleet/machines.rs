//! The agents and the controller.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use serde_json::Value;
use vireo_cluster::{FleetSpec, LocalFleet};

use super::{list_values, run_fleet_command, start_federation};
use crate::support::{BINARY, TestAccount, TestFederation, run_cli, wait_until};

fn count_nodes(status: &Value) -> Vec<Option<u64>> {
    list_values(status, "machines", "node_count").iter().map(Value::as_u64).collect()
}

#[tokio::test]
async fn messages_outlast_the_replacement_of_every_machine_and_an_upgrade() {
    let federation = start_federation(Some(FleetSpec {
        cell_count: 1,
        spare_machine_count: 2,
        ..FleetSpec::new(3)
    }))
    .await;
    let fleet = federation.cluster().fleet().unwrap();
    let (sender, recipient) = (
        federation.create_account(0).await,
        TestAccount::register(&federation.client, fleet.cells[0].0, &[]).await,
    );
    sender.deliver_text(recipient.id, "first").await;

    fleet.add_machine(3).await.unwrap();
    fleet.run_command(&["remove-machine", &fleet.get_host(0), "--wait"]).await.unwrap();
    assert!(!fleet.get_machine_directory(0).join("nodes/cell-0").exists());
    sender.deliver_text(recipient.id, "removed").await;

    fleet.kill_machine(1);
    fs::remove_file(fleet.get_machine_directory(1).join("machine.key")).unwrap();
    fs::rename(fleet.get_machine_directory(1), federation.root_directory().join("lost-disk"))
        .unwrap();
    sender.deliver_text(recipient.id, "reinstalled").await;
    fleet.add_machine(1).await.unwrap();
    assert_eq!(count_nodes(&fleet.wait_until_settled().await.unwrap()), [Some(1); 3]);

    fleet.add_machine(4).await.unwrap();
    fleet.kill_machine(2);
    fleet.update_config(toml::toml! { replacement_delay = "1s" }).unwrap();
    sender.deliver_text(recipient.id, "killed").await;
    assert_eq!(
        count_nodes(&fleet.wait_until_settled().await.unwrap()),
        [Some(1), None, Some(1), Some(1)]
    );

    fleet.update_config(toml::toml! { relay.limits.max_outbox_bytes = 123456789 }).unwrap();
    fleet.wait_until_settled().await.unwrap();
    for index in [1, 3, 4] {
        let config =
            fs::read_to_string(fleet.get_machine_directory(index).join("nodes/cell-0/relay.toml"));
        assert!(config.unwrap().contains("123456789"));
    }
    sender.deliver_text(recipient.id, "upgraded").await;
    assert_eq!(
        recipient.read_texts().await,
        ["first", "removed", "reinstalled", "killed", "upgraded"]
    );
}

/// Returns the path of `fleet.toml` in a copy of the operator's files.
fn copy_files(fleet: &LocalFleet, name: &str) -> String {
    let directory = fleet.config_path.parent().unwrap().with_file_name(name);
    fs::create_dir(&directory).unwrap();
    for file in ["fleet.toml", "fleet.key", "federation.toml", "plan.json"] {
        fs::copy(fleet.config_path.with_file_name(file), directory.join(file)).unwrap();
    }
    directory.join("fleet.toml").to_str().unwrap().to_owned()
}

#[tokio::test]
async fn mistakes_of_the_operator_get_an_error_or_have_no_effect() {
    let federation = start_federation(Some(FleetSpec {
        cell_count: 1,
        spare_machine_count: 1,
        ..FleetSpec::new(3)
    }))
    .await;
    let fleet = federation.cluster().fleet().unwrap();
    let read_plan = || fs::read(fleet.config_path.with_file_name("plan.json")).unwrap();
    let (plan, first_agent) = (read_plan(), fleet.start_agent(0).await.unwrap());
    let at_wrong_host = first_agent.replace(&fleet.get_host(0), &fleet.get_host(1));
    let at_stopped_host = first_agent.replace(&fleet.get_host(0), &fleet.get_host(3));
    for (arguments, code, expected) in [
        (&["add-machine", &at_wrong_host][..], "unreachable", "is not the agent"),
        (&["add-machine", &at_stopped_host], "unreachable", "cannot connect"),
        (&["add-machine", &fleet.get_host(1)], "usage", "MACHINE_ID"),
        (&["remove-machine", &fleet.get_host(3)], "not_found", "is not a machine"),
        (&["remove-machine", &fleet.get_host(0)], "refused", "needs 3 machines"),
        (&["admin", "drain", "--yes"], "usage", "--cell"),
        (&["run"], "in_use", "another `vireo fleet run`"),
    ] {
        let detail = run_fleet_command(fleet, arguments).await.expect_error(code);
        assert!(detail.contains(expected), "{arguments:?}: {detail}");
    }
    fleet.add_machine(0).await.unwrap();
    assert_eq!(read_plan(), plan);

    let [other, federation_file] = ["other", "federation.toml"]
        .map(|name| federation.root_directory().join(name).to_str().unwrap().to_owned());
    let arguments = [
        "--url",
        "https://other.test",
        "--allow-private-addresses",
        "--federation",
        &federation_file,
        "--output-directory",
        &other,
    ];
    run_cli(&[&["fleet", "init"][..], &arguments].concat(), "").await.expect_success();
    let stranger = run_cli(
        &["fleet", "--config", &format!("{other}/fleet.toml"), "add-machine", &first_agent],
        "",
    )
    .await;
    assert!(
        stranger
            .expect_error("unreachable")
            .contains(&format!("obeys only the key of {}", fleet.id))
    );

    let copy = copy_files(fleet, "copy");
    let second_controller = run_cli(&["fleet", "--config", &copy, "run"], "").await;
    assert!(second_controller.expect_error("in_use").contains("obeys another controller"));
    fleet.kill_controller();
    fleet.add_machine(3).await.unwrap();
    fleet.start_controller().unwrap();
    wait_until(async || !run_cli(&["fleet", "--config", &copy, "status"], "").await.is_success)
        .await;
    run_cli(&["fleet", "--config", &copy, "run"], "").await.expect_error("outdated_plan");

    for (overrides, expected) in [
        (toml::toml! { relay.limits.max_outbox_byte = 1 }, "max_outbox_byte"),
        (toml::toml! { relay.api.listen = "0.0.0.0:1" }, "`relay.api.listen` is set by the agent"),
    ] {
        fleet.update_config(overrides).unwrap();
        let detail = run_fleet_command(fleet, &["status"]).await.expect_error("invalid_config");
        assert!(detail.contains(expected), "{detail}");
    }
}

#[tokio::test]
async fn machine_whose_agent_cannot_write_is_replaced() {
    let spec = FleetSpec {
        cell_count: 1,
        config_overrides: toml::toml! { replacement_delay = "1s" },
        ..FleetSpec::new(4)
    };
    let federation = start_federation(Some(spec)).await;
    let fleet = federation.cluster().fleet().unwrap();
    let mut expected = count_nodes(&fleet.wait_until_settled().await.unwrap());
    let index = expected.iter().position(|&count| count == Some(1)).unwrap();
    // Permissions would not stop a test that runs as root.
    let directory = fleet.get_machine_directory(index);
    fs::rename(directory.join("nodes"), directory.join("unmounted")).unwrap();
    expected.fill(Some(1));
    expected[index] = None;
    assert_eq!(count_nodes(&fleet.wait_until_settled().await.unwrap()), expected);
    let doctor = run_fleet_command(fleet, &["doctor"]).await;
    assert!(format!("{doctor:?}").contains("the agent cannot write to"), "{doctor:?}");
}

#[tokio::test]
async fn new_binary_restarts_every_node() {
    let federation = TestFederation::start_with(0, |spec| {
        (spec.network, spec.preload, spec.cluster.directory_voter_count) = (None, false, 1);
        spec.cluster.fleet = Some(FleetSpec { cell_count: 1, ..FleetSpec::new(3) });
        spec.cluster.binary = spec.cluster.root_directory.join("vireo");
        symlink(BINARY, &spec.cluster.binary).unwrap();
    })
    .await;
    let fleet = federation.cluster().fleet().unwrap();
    let [binary, link, script, starts] =
        ["vireo", "link", "script", "starts"].map(|name| federation.root_directory().join(name));
    let text =
        format!("#!/bin/sh\n[ \"$1\" = relay ] && echo >> {starts:?}\nexec {BINARY:?} \"$@\"\n");
    // A child process writes it, because a file that another thread's child inherits open cannot be executed.
    let install = Command::new("sh")
        .args(["-c", "printf %s \"$1\" > \"$2\" && chmod +x \"$2\"", "sh", &text])
        .arg(&script)
        .status();
    assert!(install.unwrap().success());
    symlink(script, &link).unwrap();
    fs::rename(link, binary).unwrap();
    fleet.wait_until_settled().await.unwrap();
    assert_eq!(fs::read_to_string(starts).unwrap(), "\n".repeat(3));
}
