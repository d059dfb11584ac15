//! Damage on a relay's disk is repaired, and damage on a mirror is found and never restored.

use std::fs;

use toml::toml;
use vireo_faults::{Fault, Target, copy_directory, flip_bit_in_pattern};
use vireo_mirror_source::SourceState;
use xxhash_rust::xxh3::xxh3_64;

use super::{MessageLog, fetch_status, find_mirror, list_block_files, wait_for_status};
use crate::support::{TIMEOUT, TestAccount, TestFederation, stop_node, wait_until};

#[tokio::test]
async fn damaged_log_manifest_and_block_are_repaired_from_the_mirror() {
    let federation = TestFederation::start(1).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    messages.save_messages(2, 20_000).await;
    let pattern = messages.texts.last().unwrap().as_bytes()[100..300].to_vec();
    let patterns = [&pattern[..100], &pattern[100..]];
    let damage_message = || {
        let counts =
            patterns.map(|pattern| flip_bit_in_pattern(&node.data_directory, pattern).unwrap());
        assert_ne!(counts, [0, 0]);
    };
    node.kill().await.unwrap();
    damage_message();
    node.start().unwrap();
    messages.assert_complete().await;

    stop_node(node).await;
    fs::write(node.data_directory.join("manifest"), "damaged").unwrap();
    node.start().unwrap();
    messages.assert_complete().await;
    assert!(!node.data_directory.join("damaged").exists());

    stop_node(node).await;
    damage_message();
    node.start().unwrap();
    // The first read finds the damage, and the running process repairs it.
    let position = messages.texts.iter().rposition(|text| text.len() == 20_000).unwrap() as u64;
    wait_until(async || messages.account.read_page(position).await.is_ok()).await;
    messages.assert_complete().await;
    assert!(!fetch_status(node).await.unwrap().is_damaged);
    federation.check_health().await.unwrap();
}

#[tokio::test]
async fn damaged_block_that_stops_a_backfill_is_repaired_from_the_previous_mirror() {
    let federation = TestFederation::start(3).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    messages.save_messages(1, 20_000).await;
    let pattern = messages.texts.last().unwrap().as_bytes()[100..200].to_vec();
    messages.assert_complete().await;
    find_mirror(&federation).await;
    stop_node(node).await;
    assert!(flip_bit_in_pattern(&node.data_directory.join("tables-0"), &pattern).unwrap() > 0);
    node.start().unwrap();

    let partition =
        federation.inject_relay_fault(Fault::MirrorPartition, find_mirror(&federation).await).await;
    wait_until(async || fetch_status(node).await.unwrap().is_damaged).await;
    federation.remove_fault(partition).await.unwrap();
    wait_until(async || !fetch_status(node).await.unwrap().is_damaged).await;
    messages.assert_complete().await;
    find_mirror(&federation).await;
}

#[tokio::test]
async fn mirror_files_hold_no_readable_id_key_or_message() {
    let federation = TestFederation::start(2).await;
    let mut messages = MessageLog::create(&federation).await;
    find_mirror(&federation).await;
    messages.assert_complete().await;
    let (relay, host) = (federation.get_relay(0), federation.get_node(1));
    host.kill().await.unwrap();
    assert!(!list_block_files(host).is_empty());
    let (account, relay_text) = (messages.account.id, relay.id.to_string());
    let identifiers = [&account.0[..], &relay.id.0, relay_text.as_bytes(), &relay.key.to_seed()];
    for pattern in identifiers.into_iter().chain(messages.texts.iter().map(String::as_bytes)) {
        assert_eq!(
            flip_bit_in_pattern(&host.data_directory.join("mirror"), &pattern[..16]).unwrap(),
            0
        );
    }
}

#[tokio::test]
async fn truncated_or_forged_copy_is_refused() {
    for (edit, expected) in
        [(truncate_file as fn(&mut Vec<u8>), "truncated"), (forge_block, "fails authentication")]
    {
        let (federation, _messages) = start_with_checkpoint("24h").await;
        let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
        edit_block_files(&federation, edit);
        federation.remove_fault(erasure).await.unwrap();
        let node = federation.get_node(0);
        wait_for_status(node, |status| {
            let reason = status.check_committing().err().unwrap_or_default();
            reason.contains("cannot be restored") && reason.contains(expected)
        })
        .await;
        assert!(!node.is_ready().await);
    }
}

#[tokio::test]
async fn start_waits_until_a_damaged_tail_that_only_the_mirror_has_is_declared_lost() {
    let federation = TestFederation::start(2).await;
    find_mirror(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    // These exceed the mirror's write buffer, so that its files have blocks to edit.
    messages.save_messages(4, 60_000).await;
    messages.assert_complete().await;
    let MessageLog { account, texts, .. } = messages;
    let (keys, route) =
        ((account.account_key.clone(), account.device_key.clone()), account.route());
    // Nobody may see the next commit, which stands for one that was never confirmed.
    drop(account);
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    let backup = federation.root_directory().join("backup");
    node.run_admin_command(&["backup", backup.to_str().unwrap()]).await.unwrap();
    node.run_admin_command(&["invite", "create"]).await.unwrap();
    let power_loss = federation.inject_relay_fault(Fault::PowerLoss, 0).await;
    copy_directory(&backup, &node.data_directory).unwrap();
    edit_block_files(&federation, truncate_file);
    for fault in [outage, power_loss] {
        federation.remove_fault(fault).await.unwrap();
    }
    wait_for_status(node, |status| {
        let reason = status.check_committing().err().unwrap_or_default();
        reason.contains("is damaged") && reason.contains("declare-lost")
    })
    .await;

    node.run_admin_command(&["mirror", "declare-lost", "--yes"]).await.unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
    let account = TestAccount::log_in(&federation.client, keys.0, keys.1, route).await;
    assert!(account.read_texts().await == texts, "the timeline has changed");
}

#[test]
fn periodic_checks_find_a_truncated_or_forged_copy_and_replace_it() {
    // The mirror finds a truncation itself. Only the relay's check can find a forgery.
    let run_case = async |edit: fn(&mut Vec<u8>), check_interval| {
        let (federation, mut messages) = start_with_checkpoint(check_interval).await;
        let node = federation.get_node(0);
        let switch_count = wait_for_status(node, |_| true).await.switch_count;
        edit_block_files(&federation, edit);
        wait_for_status(node, |status| {
            status.damage_count > 0
                && status.switch_count > switch_count
                && status.state == SourceState::Protected
        })
        .await;
        messages.assert_survives_erasure(&federation).await;
    };
    let cases = [(truncate_file as fn(&mut Vec<u8>), "10years"), (forge_block, "1s")];
    crate::support::run_cases(cases, async |(edit, interval)| run_case(edit, interval).await);
}

/// Returns a federation in which relay 1 holds a checkpoint of relay 0.
async fn start_with_checkpoint(check_interval: &str) -> (TestFederation, MessageLog) {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { mirror.enabled = false };
    })
    .await;
    let messages = MessageLog::create(&federation).await;
    let config = toml! { mirror = { enabled = true, check_interval = check_interval } };
    federation.get_node(0).update_config(config).unwrap();
    federation.restart_relay(Fault::ProcessKill, 0).await;
    find_mirror(&federation).await;
    (federation, messages)
}

/// Edits the copies on the directory nodes too, which an earlier segment may have left.
fn edit_block_files(federation: &TestFederation, edit: fn(&mut Vec<u8>)) {
    let directory_nodes = federation.cluster().directory_nodes().iter().map(AsRef::as_ref);
    for path in directory_nodes.chain([federation.get_node(1)]).flat_map(list_block_files) {
        if let Ok(mut content) = fs::read(&path)
            && !content.is_empty()
        {
            edit(&mut content);
            fs::write(path, content).unwrap();
        }
    }
}

/// Removes the padding, if any, and the last byte of data.
fn truncate_file(content: &mut Vec<u8>) {
    while content.pop() == Some(0) {}
}

/// Changes the first block, and gives it a valid checksum.
#[allow(clippy::ptr_arg, reason = "it has the signature of truncate_file")]
pub(super) fn forge_block(content: &mut Vec<u8>) {
    let (header, blocks) = content.split_at_mut(12);
    let block = &mut blocks[..u32::from_le_bytes(*header.first_chunk().unwrap()) as usize];
    *block.last_mut().unwrap() ^= 1;
    header[4..].copy_from_slice(&xxh3_64(block).to_le_bytes());
}
