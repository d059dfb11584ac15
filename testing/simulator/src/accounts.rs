//! Scripted runs of one account's blocks, quotas, retention and archives.

use std::time::Duration;

use vireo_core::Config;
use vireo_protocol::*;

use crate::fixtures::*;
use crate::relay_pair::{ACCOUNTS, RelayPair};

const ACCOUNT: AccountId = ACCOUNTS[0];
const SECOND: Duration = Duration::from_secs(1);

fn create_pair(configure: impl Fn(&mut Config)) -> RelayPair {
    let mut pair = RelayPair::new();
    for node in &mut pair.nodes {
        configure(&mut node.config);
        node.disk.sync();
        node.restart_process(1);
    }
    pair
}

fn acknowledge_timeline(pair: &mut RelayPair, device_index: usize) {
    let cursor = Cursor { incarnation: 1, position: pair.read_timeline(ACCOUNT).last_position };
    pair.send_request(ACCOUNT, device_index, AccountRequest::Acknowledge(cursor));
}

#[test]
fn block_of_the_own_id_discards_no_message() {
    let mut pair = RelayPair::new();
    pair.send_request(ACCOUNT, 0, AccountRequest::SetBlocked { sender: ACCOUNT, blocked: true });
    let key = pair.send_message(ACCOUNT, ACCOUNT);
    assert_eq!(pair.get_status(ACCOUNT, key), MessageStatus::Delivered);
}
