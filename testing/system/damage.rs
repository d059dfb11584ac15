//! Drains and recoveries from a relay with unreadable data.

use std::fs;
use std::time::Duration;

use futures_util::future::join_all;
use vireo_cluster::find_leader;
use vireo_faults::{Fault, Target, flip_bit_in_pattern};
use vireo_protocol::{AccountRequest, Cursor, Event};

use crate::disk_faults::generate_large_texts;
use crate::drain::run_drain;
use crate::replication::configure_replication;
use crate::rollback::start_group;
use crate::support::{
    RawSocket, TIMEOUT, TestAccount, TestFederation, apply_timeout, stop_node, wait_until,
};

#[tokio::test]
async fn only_an_unacknowledged_damaged_entry_blocks_a_move_until_the_operator_discards_it() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let (source, destination) = (federation.get_relay(0).id, federation.get_relay(1).id);
    let texts = generate_large_texts(3);
    let mut accounts = Vec::new();
    for text in &texts {
        let account = TestAccount::register(&federation.client, source, &[destination]).await;
        for text in ["first", text, "last"] {
            account.deliver_text(account.id, text).await;
        }
        accounts.push(account);
    }
    let [unacknowledged, acknowledged, intact] = &accounts[..] else { unreachable!() };
    let request = AccountRequest::Acknowledge(Cursor { incarnation: 1, position: 2 });
    acknowledged.session.update_account(request).await.unwrap();
    let node = federation.get_node(0);
    stop_node(node).await;
    for text in &texts[..2] {
        assert!(flip_bit_in_pattern(&node.data_directory, &text.as_bytes()[..1000]).unwrap() > 0);
    }
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();

    let output = run_drain(&federation, &["--wait"]).await;
    let row = output.lines[0].clone();
    assert!(output.expect_error("drain_stalled").contains("2 moved, 1 remaining"));
    assert_eq!(row["account"], unacknowledged.id.to_string());
    assert!(row["damage"].as_str().unwrap().contains("timeline position 2"), "{row}");
    assert_eq!(intact.read_texts().await, ["first", &texts[2], "last"]);
    let page = acknowledged.read_page(0).await.unwrap();
    assert_eq!((page.first_retained_position, page.entries.len()), (3, 1));
    unacknowledged.deliver_text(intact.id, "still served").await;

    let account = unacknowledged.id.to_string();
    assert!(node.run_admin_command(&["discard-entries", &account, "1"]).await.is_err());
    node.run_admin_command(&["discard-entries", &account, "2"]).await.unwrap();
    unacknowledged.move_to(destination).await.unwrap();
    let entries = unacknowledged.read_page(0).await.unwrap().entries;
    let events: Vec<Event> = entries.into_iter().map(|entry| entry.event).collect();
    assert!(matches!(events[..], [Event::Message(_), Event::Reset, Event::Message(_)]));
}

#[tokio::test]
async fn claim_of_an_unreadable_account_holds_in_a_later_term() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.lease_period = Duration::from_secs(5);
        spec.cluster.disable_mirrors();
    })
    .await;
    // The entry with the lowest id shares no block with the rows that a node needs to start.
    let accounts = join_all((0..32).map(|_| federation.create_account(0))).await;
    let bob = accounts.into_iter().min_by_key(|account| account.id).unwrap();
    let (node, info) = (federation.get_node(0), bob.session.get_account().await.unwrap());
    let mut pattern = info.route.directory_signature.0;
    let mut toggle_damage = || {
        let tables = node.data_directory.join("tables-0/records/tables");
        assert!(flip_bit_in_pattern(&tables, &pattern).unwrap() > 0);
        pattern[pattern.len() / 2] ^= 1;
    };
    stop_node(node).await;
    toggle_damage();
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();

    let (client, route) = (&federation.client, bob.route().recover_at(federation.get_relay(1).id));
    let claim = client.sign_initial_placement(&bob.account_key, route, info.devices.record);
    apply_timeout(client.place_account(claim, None, drop)).await.unwrap();
    // No lease renewal repeats the claim.
    let _outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    toggle_damage();

    // Enabling replication starts a new term in the same process.
    configure_replication(node, &[node]);
    node.run_admin_command(&["replication", "enable"]).await.unwrap();
    wait_until(async || node.run_admin_command(&["accounts"]).await.is_ok()).await;
    assert!(RawSocket::log_in(federation.get_relay(0), &bob).await.is_err());
}

#[tokio::test]
async fn erased_node_joins_although_the_leader_has_a_damaged_block() {
    let federation = start_group().await;
    let (nodes, alice) = (&federation.get_relay(0).nodes, federation.create_account(0).await);
    let texts = generate_large_texts(1);
    alice.deliver_text(alice.id, &texts[0]).await;
    let leader = find_leader(nodes).await.unwrap();
    // A backup writes a checkpoint, which moves the message into the tables.
    let backup = leader.root_directory.join("backup");
    leader.run_admin_command(&["backup", backup.to_str().unwrap()]).await.unwrap();
    let mut entries = fs::read_dir(&leader.data_directory).unwrap().map(Result::unwrap);
    let tables = entries.find(|entry| entry.file_name().to_string_lossy().starts_with("tables-"));
    assert!(
        flip_bit_in_pattern(&tables.unwrap().path(), &texts[0].as_bytes()[..1000]).unwrap() > 0
    );

    let erased = nodes.iter().find(|node| node.name != leader.name).unwrap();
    erased.kill().await.unwrap();
    fs::remove_dir_all(&erased.data_directory).unwrap();
    erased.start().unwrap();
    erased.wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(alice.read_texts().await, texts);
}
