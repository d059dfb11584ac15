//! A directory of this release repairs with relays of ae6e30d, and opens a store in which that has skipped one.

use serde_json::json;
use vireo_faults::copy_directory;

use super::{NEW, OLD, get_old_binary, start_federation};
use crate::directory::repair::wait_for_repair;
use crate::directory::restored_state::get_directory_node;
use crate::support::{BINARY, run_binary, stop_node, wait_until};

#[tokio::test]
#[ignore = "needs the previous release"]
async fn upgraded_directory_waits_for_an_old_relay_that_the_old_directory_has_skipped() {
    let (federation, old_binary) = (start_federation().await, get_old_binary());
    let (node, skipped) = (get_directory_node(&federation), federation.get_relay(OLD));
    let run_old_command = async |arguments: &[&str]| {
        let config = ["--config", node.config_path.to_str().unwrap()];
        run_binary(&old_binary, &[&["directory"], arguments, &config].concat(), "").await
    };
    let backup_directory = node.root_directory.join("backup");
    run_old_command(&["backup", backup_directory.to_str().unwrap()]).await.expect_success();
    let (old, new) = (federation.create_account(OLD).await, federation.create_account(NEW).await);
    new.deliver_text(old.id, "before").await;
    stop_node(&skipped.nodes[0]).await;
    node.kill().await.unwrap();
    copy_directory(&backup_directory, &node.data_directory).unwrap();
    run_old_command(&["force-bootstrap", "--yes"]).await.expect_success();
    node.start().unwrap();
    wait_until(async || {
        let lines = run_old_command(&["repair"]).await.lines;
        if lines.iter().any(|status| status["missing_relays"] == json!([skipped.id])) {
            run_old_command(&["repair", "--skip-missing", "--yes"]).await;
        }
        lines.iter().any(|status| *status == json!({ "stage": null, "missing_relays": [] }))
    })
    .await;

    stop_node(node).await;
    node.set_binary(BINARY);
    node.start().unwrap();
    wait_for_repair(node, json!({ "stage": "snapshots", "missing_relays": [skipped.id] })).await;
    skipped.nodes[0].start().unwrap();
    wait_for_repair(node, json!({ "stage": null, "missing_relays": [] })).await;
    new.deliver_text(old.id, "after").await;
    assert_eq!(old.read_texts().await, ["before", "after"]);
    assert_eq!(federation.look_up_route(old.id).await.unwrap().home, skipped.id);
}
